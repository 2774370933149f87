package io.spatefs.store.raft;

import io.spatefs.protocol.wire.SnapshotManifest;
import io.spatefs.protocol.wire.StoreMember;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The voters of a shard from log entry {@code index} on.
 *
 * @param voters the preferred leader first
 * @param oldVoters not empty during a change, when a quorum needs a majority of both lists
 */
record Configuration(long index, List<StoreMember> voters, List<StoreMember> oldVoters) {
  static Configuration parse(long index, List<String> voters, List<String> oldVoters) {
    return new Configuration(index, parseMembers(voters), parseMembers(oldVoters));
  }

  static Configuration fromPosition(SnapshotManifest.Position position) {
    return parse(position.getIndex(), position.getVotersList(), position.getOldVotersList());
  }

  /** {@code initialVoters} apply if there is no snapshot. */
  static Configuration fromSnapshot(
      SnapshotManifest.Position position, List<StoreMember> initialVoters) {
    return position.getIndex() == 0
        ? new Configuration(0, initialVoters, List.of())
        : fromPosition(position);
  }

  private static List<StoreMember> parseMembers(List<String> names) {
    return names.stream().map(Configuration::parseMember).toList();
  }

  private static StoreMember parseMember(String name) {
    int separatorIndex = name.lastIndexOf(':');
    return StoreMember.newBuilder()
        .setAddress(name.substring(0, separatorIndex))
        .setDiskId(Integer.parseInt(name.substring(separatorIndex + 1)))
        .build();
  }

  /** The disk id is part of the name, so a wiped node is never taken for its predecessor. */
  static String formatMember(StoreMember member) {
    return member.getAddress() + ":" + member.getDiskId();
  }

  static List<String> formatMembers(List<StoreMember> members) {
    return members.stream().map(Configuration::formatMember).toList();
  }

  List<StoreMember> listMembers() {
    return Stream.concat(voters.stream(), oldVoters.stream()).distinct().toList();
  }

  boolean contains(StoreMember member) {
    return voters.contains(member) || oldVoters.contains(member);
  }

  boolean hasQuorum(Predicate<StoreMember> condition) {
    return computeQuorumValue(member -> condition.test(member) ? 1 : 0) == 1;
  }

  /** Returns the highest value that every member of some quorum has reached. */
  long computeQuorumValue(ToLongFunction<StoreMember> values) {
    long value = computeMajorityValue(voters, values);
    return oldVoters.isEmpty() ? value : Math.min(value, computeMajorityValue(oldVoters, values));
  }

  private static long computeMajorityValue(
      List<StoreMember> members, ToLongFunction<StoreMember> values) {
    long[] sorted = new long[members.size()];
    Arrays.setAll(sorted, i -> values.applyAsLong(members.get(i)));
    Arrays.sort(sorted);
    return members.isEmpty() ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
