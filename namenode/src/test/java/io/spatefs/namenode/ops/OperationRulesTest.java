package io.spatefs.namenode.ops;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ListRequest;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.NoArguments;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules of the operations on entries, without caches, locks or a network. */
class OperationRulesTest {
  private final InMemoryNamespace namespace = new InMemoryNamespace();

  @BeforeEach
  void createTree() {
    for (String line :
        List.of(
            "alice mkdir /home 755",
            "alice create /home/file 644",
            "alice create /home/shared 666",
            "alice mkdir /home/empty 755",
            "alice mkdir /home/full 755",
            "alice create /home/full/file 644",
            "alice mkdir /private 700",
            "alice mkdir /search 711",
            "root mkdir /sticky 1777",
            "alice create /sticky/alice 666",
            "bob create /sticky/bob 666",
            "alice mkdir /open 777",
            "alice create /open/file 600")) {
      assertThat(execute(line).getStatus()).as(line).isEqualTo(Status.OK);
    }
  }

  /** Runs {@code USER COMMAND PATH [ARGUMENT]}. Every user but root is in the group {@code lab}. */
  private ClientReply execute(String line) {
    String[] words = line.split(" ");
    ClientRequest.Builder request =
        ClientRequest.newBuilder().setPath(ByteString.copyFromUtf8(words[2]));
    String argument = words[words.length - 1];
    switch (words[1]) {
      case "stat" -> request.setStat(NoArguments.getDefaultInstance());
      case "list" -> request.setList(ListRequest.getDefaultInstance());
      case "mkdir" ->
          request.getMkdirBuilder().getEntryBuilder().setMode(Integer.parseInt(argument, 8));
      case "create" ->
          request.getCreateBuilder().getEntryBuilder().setMode(Integer.parseInt(argument, 8));
      case "overwrite" -> request.getCreateBuilder().setReplace(true);
      case "delete", "delete-tree" ->
          request.getDeleteBuilder().setRecursive(words[1].endsWith("tree"));
      case "rename", "replace" ->
          request
              .getRenameBuilder()
              .setDestination(ByteString.copyFromUtf8(argument))
              .setReplace(words[1].equals("replace"));
      case "link" -> request.getLinkBuilder().setDestination(ByteString.copyFromUtf8(argument));
      case "chmod" -> request.getSetAttributesBuilder().setMode(Integer.parseInt(argument, 8));
      case "chown" -> request.getSetAttributesBuilder().setOwner(argument);
      case "chgrp" -> request.getSetAttributesBuilder().setGroup(argument);
      case "resize" -> request.getSetAttributesBuilder().setSize(Long.parseLong(argument));
      case "touch" -> request.getSetAttributesBuilder().setMtimeNow(true);
      case "backdate" -> request.getSetAttributesBuilder().setMtimeMicros(1);
      default -> throw new IllegalArgumentException("unknown command in " + line);
    }
    return namespace.execute(
        words[0].equals("root")
            ? Principal.SERVER
            : new Principal(words[0], List.of("lab"), false, false),
        request);
  }

  private EntryRow getAttributes(String path) {
    return Messages.parse(EntryRow.parser(), execute("root stat " + path).getAttributes());
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          bob stat /home/file,                    OK
          bob stat /home/missing,                 NOT_FOUND
          bob stat /home/file/below,              NOT_DIRECTORY
          bob stat /private/missing,              PERMISSION_DENIED
          bob stat /search/missing,               NOT_FOUND
          bob stat home,                          INVALID_PATH
          bob list /home,                         OK
          bob list /search,                       PERMISSION_DENIED
          bob list /home/file,                    NOT_DIRECTORY
          bob create /home/new 644,               PERMISSION_DENIED
          bob create /home/file 644,              ALREADY_EXISTS
          bob create /open/new 17777,             INVALID_ARGUMENT
          bob mkdir /missing/new 755,             NOT_FOUND
          bob mkdir /home 755,                    ALREADY_EXISTS
          bob overwrite /open/file,               OK
          bob overwrite /sticky/alice,            PERMISSION_DENIED
          alice overwrite /home/empty,            IS_DIRECTORY
          bob delete /home/shared,                PERMISSION_DENIED
          bob delete /open/file,                  OK
          bob delete /sticky/alice,               PERMISSION_DENIED
          bob delete /sticky/bob,                 OK
          root delete /sticky/bob,                OK
          root delete /,                          INVALID_ARGUMENT
          alice delete /home/empty,               OK
          alice delete /home/full,                NOT_EMPTY
          alice delete-tree /home,                OK
          alice rename /home/file /home/new,      OK
          alice rename /home/file /home/shared,   ALREADY_EXISTS
          alice rename /home/file /home/file,     ALREADY_EXISTS
          alice replace /home/file /home/file,    OK
          alice replace /home/file /home/shared,  OK
          alice replace /home/file /home/empty,   IS_DIRECTORY
          alice replace /home/empty /home/file,   NOT_DIRECTORY
          alice replace /home/full /home/empty,   OK
          alice replace /home/empty /home/full,   NOT_EMPTY
          alice replace /home/empty /home,        NOT_EMPTY
          alice rename /home /home/empty/below,   INVALID_ARGUMENT
          alice replace /home/file /sticky/bob,   PERMISSION_DENIED
          alice replace /home/file /sticky/alice, OK
          bob rename /sticky/alice /open/new,     PERMISSION_DENIED
          bob rename /open/file /home/new,        PERMISSION_DENIED
          alice link /home/file /open/new,        OK
          alice link /home/file /home/shared,     ALREADY_EXISTS
          alice link /home/empty /open/new,       IS_DIRECTORY
          alice link /home/missing /open/new,     NOT_FOUND
          bob link /home/shared /open/new,        OK
          bob link /home/file /open/new,          PERMISSION_DENIED
          bob link /home/shared /home/new,        PERMISSION_DENIED
          alice chmod /home/file 600,             OK
          bob chmod /home/shared 600,             PERMISSION_DENIED
          alice chown /home/file bob,             PERMISSION_DENIED
          alice chown /home/file alice,           OK
          root chown /home/file bob,              OK
          alice chgrp /home/file staff,           PERMISSION_DENIED
          bob resize /home/shared 1,              OK
          bob resize /home/file 1,                PERMISSION_DENIED
          alice resize /home/empty 1,             IS_DIRECTORY
          alice resize /home/file -1,             INVALID_ARGUMENT
          bob touch /home/shared,                 OK
          bob touch /home/file,                   PERMISSION_DENIED
          bob backdate /home/shared,              OK
          bob backdate /home/file,                PERMISSION_DENIED
          """)
  void returnsStatus(String line, Status expected) {
    assertThat(execute(line).getStatus()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          alice mkdir /open/new 700,          true
          bob create /open/new 600,           true
          bob mkdir /open/new 777,            false
          alice mkdir /open/new 577,          false
          alice rename /home/full /open/new,  true
          root rename /sticky /open/new,      false
          alice chmod /open 700,              true
          alice chmod /open 500,              false
          root chown /open bob,               true
          """)
  void keepsTheRemovableFlagTrue(String line, boolean expected) {
    assertThat(execute(line).getStatus()).isEqualTo(Status.OK);

    assertThat(namespace.getRow(SpatePath.parse("/open")).getOwnerRemovable()).isEqualTo(expected);
  }

  @Test
  void inheritsTheGroupAndTheBitOfASetgidDirectory() {
    execute("root chgrp /open project");
    execute("root chmod /open 2777");

    execute("bob mkdir /open/new 755");

    assertThat(getAttributes("/open/new").getGroup()).isEqualTo("project");
    assertThat(getAttributes("/open/new").getMode()).isEqualTo(02755);
  }

  @Test
  void reclaimsADeletedDirectoryThroughOneRecord() {
    long id = getAttributes("/home").getId();

    execute("alice delete-tree /home");

    assertThat(namespace.getLastWrites().getEntries()).hasSize(1);
    assertThat(namespace.getLastWrites().getPendingRecords())
        .map(record -> record.getReclamation().getDirectoryId())
        .containsExactly(id);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          alice link /open/link /open/third,       OK,                3
          alice delete /open/link,                 OK,                1
          alice overwrite /open/link,              OK,                1
          alice replace /open/file /open/link,     OK,                1
          alice rename /open/link /open/moved,     OK,                2
          alice replace /open/link /sticky/alice,  OK,                2
          alice rename /open/link /sticky/alice,   ALREADY_EXISTS,    2
          bob delete /sticky/alice,                PERMISSION_DENIED, 2
          bob overwrite /sticky/alice,             PERMISSION_DENIED, 2
          bob replace /sticky/bob /sticky/alice,   PERMISSION_DENIED, 2
          """)
  void countsTheNamesOfAFile(String line, Status expectedStatus, int expectedCount) {
    execute("alice link /sticky/alice /open/link");

    assertThat(execute(line).getStatus()).isEqualTo(expectedStatus);

    assertThat(getAttributes("/sticky/alice").getLinkCount()).isEqualTo(expectedCount);
  }

  @Test
  void showsAChangeUnderEveryNameOfAFile() {
    execute("alice link /home/file /open/link");

    execute("alice chmod /open/link 600");

    assertThat(getAttributes("/home/file").getMode()).isEqualTo(0600);
    assertThat(
            Messages.parse(ListingPage.parser(), execute("alice list /open").getPage())
                .getAttributesList())
        .contains(getAttributes("/home/file").toByteString());
  }
}
