package io.spatefs.fuse.libfuse;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.Set;

/** The host's users or groups, through the C library so that LDAP and other NSS sources count. */
public enum AccountDatabase {
  USERS,
  GROUPS;

  private static final LibC LIBC =
      NativeLibrary.bindFunctions(LibC.class, Linker.nativeLinker().defaultLookup());

  // struct passwd and struct group both start with the name, the password and the id.
  private static final int RECORD_SIZE = 48;
  private static final int ID_OFFSET = 16;

  /** Holds the strings of a record, which include the member list of a group. */
  private static final int INITIAL_BUFFER_SIZE = 1 << 16;

  private static final int MAX_BUFFER_SIZE = 1 << 26;
  private static final int ERANGE = 34;

  /** No error, ENOENT and ESRCH, with which NSS modules report a missing account. */
  private static final Set<Integer> NOT_FOUND_ERRORS = Set.of(0, 2, 3);

  interface LibC {
    int getpwnamR(
        long nameAddress,
        MemorySegment record,
        MemorySegment buffer,
        long size,
        MemorySegment result);

    int getgrnamR(
        long nameAddress,
        MemorySegment record,
        MemorySegment buffer,
        long size,
        MemorySegment result);

    int getpwuidR(
        int id, MemorySegment record, MemorySegment buffer, long size, MemorySegment result);

    int getgrgidR(
        int id, MemorySegment record, MemorySegment buffer, long size, MemorySegment result);
  }

  private interface Query<K> {
    int findRecord(
        K key, MemorySegment record, MemorySegment buffer, long size, MemorySegment result);
  }

  private record Account(String name, int id) {}

  public Optional<Integer> findId(String name) {
    try (Arena arena = Arena.ofConfined()) {
      Query<Long> query = this == USERS ? LIBC::getpwnamR : LIBC::getgrnamR;
      return findAccount(query, arena.allocateFrom(name).address()).map(Account::id);
    }
  }

  public Optional<String> findName(int id) {
    Query<Integer> query = this == USERS ? LIBC::getpwuidR : LIBC::getgrgidR;
    return findAccount(query, id).map(Account::name);
  }

  /** Throws {@link UncheckedIOException} if a name service reports a failure. */
  private static <K> Optional<Account> findAccount(Query<K> query, K key) {
    for (long size = INITIAL_BUFFER_SIZE; ; size *= 4) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment record = arena.allocate(RECORD_SIZE, Long.BYTES);
        MemorySegment result = arena.allocate(ADDRESS);
        int error = query.findRecord(key, record, arena.allocate(size), size, result);
        if (result.get(ADDRESS, 0).address() != 0) {
          return Optional.of(
              new Account(
                  record.get(ADDRESS, 0).reinterpret(size).getString(0),
                  record.get(JAVA_INT, ID_OFFSET)));
        }
        if (NOT_FOUND_ERRORS.contains(error)) {
          return Optional.empty();
        }
        if (error != ERANGE || size >= MAX_BUFFER_SIZE) {
          throw new UncheckedIOException(
              new IOException("the lookup of a user or group failed with errno " + error));
        }
      }
    }
  }
}
