package io.spatefs.interop.hadoop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.interop.TestCluster;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.security.PrivilegedExceptionAction;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.Trash;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Several users of one cluster, with the permission rules of HDFS. */
class SharedClusterIT {
  private static final URI ROOT = URI.create("spate:///");
  private static final FsPermission PUBLIC = new FsPermission((short) 0777);

  private final Path directory = new Path("/shared-" + UUID.randomUUID());
  private final Path file = new Path(directory, "file");
  private final List<FileSystem> opened = new ArrayList<>();
  private FileSystem operator;
  private FileSystem alice;
  private FileSystem bob;

  @BeforeEach
  void createSharedDirectory() throws IOException {
    operator = openFileSystem(TestCluster.getShared().getOperatorConfig());
    alice = openFileSystem(TestCluster.getShared().getUserConfig("alice"));
    bob = openFileSystem(TestCluster.getShared().getUserConfig("bob"));
    FileSystem.mkdirs(operator, directory, PUBLIC);
    operator.setOwner(directory, null, "proj");
  }

  @AfterEach
  void closeFileSystems() throws IOException {
    for (FileSystem fileSystem : opened) {
      fileSystem.close();
    }
  }

  @Test
  void givesNewEntriesTheParentsGroup() throws IOException {
    Path nested = new Path(directory, "a/b/file");
    alice.create(nested).close();
    alice.createNonRecursive(file, false, 1, (short) 1, 1, null).close();
    for (Path path : List.of(file, nested, nested.getParent())) {
      assertThat(alice.getFileStatus(path).getGroup()).isEqualTo("proj");
    }
  }

  @Test
  void overwritesOnlyWritableFiles() throws IOException {
    FileSystem.create(alice, file, new FsPermission((short) 0444)).close();
    assertThatThrownBy(() -> bob.create(file, true)).isInstanceOf(AccessControlException.class);
    assertThatThrownBy(() -> bob.createNonRecursive(file, true, 1, (short) 1, 1, null))
        .isInstanceOf(AccessControlException.class);
    assertThat(bob.getFileStatus(file).getOwner()).isEqualTo("alice");
  }

  @Test
  void setsTimesOnlyOfWritableFiles() throws IOException {
    FileSystem.create(alice, file, PUBLIC).close();
    bob.setTimes(file, 1_000, 2_000);
    alice.setPermission(file, new FsPermission((short) 0644));
    assertThatThrownBy(() -> bob.setTimes(file, 0, 0)).isInstanceOf(AccessControlException.class);
    assertThat(alice.getFileStatus(file).getModificationTime()).isEqualTo(1_000);
  }

  @Test
  void givesEachUserPrivateTrash() throws IOException {
    operator.delete(new Path("/user"), true);
    for (FileSystem user : List.of(alice, operator, bob)) {
      user.create(file).close();
      assertThat(new Trash(user, user.getConf()).moveToTrash(file)).isTrue();
      assertThat(user.exists(new Path(user.getTrashRoot(file) + "/Current" + file))).isTrue();
    }
    assertThatThrownBy(() -> alice.listStatus(bob.getTrashRoot(file)))
        .isInstanceOf(AccessControlException.class);
    assertThatThrownBy(() -> alice.rename(bob.getHomeDirectory(), new Path("/user/taken")))
        .isInstanceOf(AccessControlException.class);
  }

  @Test
  void refusesTrashThatAnotherUserPrepared() throws IOException {
    operator.delete(new Path("/user"), true);
    FileSystem.mkdirs(operator, bob.getTrashRoot(file), PUBLIC);
    operator.setOwner(bob.getTrashRoot(file), "alice", null);
    bob.create(file).close();
    assertThatThrownBy(() -> new Trash(bob, bob.getConf()).moveToTrash(file))
        .hasStackTraceContaining("belongs to alice");
    assertThat(bob.exists(file)).isTrue();
    operator.delete(new Path("/user"), true);
  }

  @Test
  void servesFileContextOnEveryKindOfUri() throws IOException {
    Configuration configuration = bob.getConf();
    String configFile = configuration.get("fs.spate.config");
    configuration.set("fs.spate.config.prod", configFile);
    configuration.set("fs.spate.config.prod_2", configFile);
    String coordinator =
        Settings.load(java.nio.file.Path.of(configFile))
            .getAddress(Setting.COORDINATOR_ADDRESSES, 0);
    FileSystem.create(alice, file, new FsPermission((short) 0600)).close();
    Path colonPath = new Path(directory + "/t08:15");
    for (String authority : List.of("", "prod", "prod_2", coordinator)) {
      FileContext context =
          FileContext.getFileContext(URI.create("spate://" + authority + "/"), configuration);
      context.create(colonPath, EnumSet.of(CreateFlag.CREATE, CreateFlag.APPEND)).close();
      Path listed = context.util().listStatus(directory)[1].getPath();
      context.access(listed, FsAction.WRITE);
      assertThatThrownBy(() -> context.access(file, FsAction.READ))
          .isInstanceOf(AccessControlException.class);
      assertThatThrownBy(() -> context.mkdir(new Path(directory, "a/b"), PUBLIC, false))
          .isInstanceOf(FileNotFoundException.class);
    }
  }

  @Test
  void sharesOneClientAmongFileContexts() throws IOException {
    FileContext.getFileContext(ROOT, bob.getConf()).getFileStatus(directory);
    long threadCount = countClientThreads();
    for (int index = 0; index < 20; index++) {
      FileContext.getFileContext(ROOT, bob.getConf()).getFileStatus(directory);
    }
    assertThat(countClientThreads()).isLessThanOrEqualTo(threadCount);
    assertThat(FileContext.getFileContext(ROOT, alice.getConf()).getHomeDirectory().getName())
        .isEqualTo("alice");
  }

  @Test
  void refusesProxyUserWithAnotherUsersToken() throws IOException {
    var proxy = UserGroupInformation.createProxyUser("bob", UserGroupInformation.getCurrentUser());
    PrivilegedExceptionAction<FileSystem> open =
        () -> FileSystem.newInstance(ROOT, operator.getConf());
    assertThatThrownBy(() -> proxy.doAs(open)).hasMessageContaining("proxy user bob");
  }

  @Test
  void setsAccessTimeAndComputesChecksum() throws IOException {
    try (var output = alice.create(file)) {
      output.writeBytes("1234");
      output.hsync();
      output.writeBytes("56789");
    }
    alice.setTimes(file, 1_000, 2_000);
    assertThat(alice.getFileStatus(file).getAccessTime()).isEqualTo(2_000);
    // The published check value of CRC-32C.
    assertThat(alice.getFileChecksum(file)).hasToString("COMPOSITE-CRC32C:0xe3069283");
  }

  @Test
  void completesOpenStreamsAtClose() throws IOException {
    alice.create(file).write(new byte[100]);
    alice.close();
    opened.remove(alice);
    assertThat(bob.getFileStatus(file).getLen()).isEqualTo(100);
  }

  @Test
  void reportsFailedCloseOfFileSystemToStreamOwner() throws IOException {
    var output = alice.create(file);
    output.write(1);
    operator.delete(file, false);
    opened.remove(alice);
    assertThatThrownBy(alice::close).hasMessageContaining("deleted");
    assertThatThrownBy(output::hsync).hasMessageContaining("deleted");
    assertThatThrownBy(output::close).hasMessageContaining("deleted");
  }

  @Test
  void skipsAtMostToEnd() throws IOException {
    try (var output = alice.create(file)) {
      output.writeBytes("123");
    }
    try (var input = alice.open(file)) {
      assertThat(input.read()).isEqualTo('1');
      assertThat(input.skip(100)).isEqualTo(2);
    }
  }

  @Test
  void reportsHdfsChecksumOfEmptyFile() throws IOException {
    alice.create(file).close();
    assertThat(alice.getFileChecksum(file))
        .hasToString("MD5-of-0MD5-of-0CRC32:70bc8f4b72a86921468bf8e8441dce51");
  }

  @Test
  void givesImplicitAncestorsTheModeOfNonStickyParent() throws IOException {
    for (String mode : List.of("770", "1777")) {
      operator.setPermission(directory, new FsPermission(mode));
      Path nested = new Path(directory, mode + "/day/file");
      operator.create(nested).close();
      assertThat(operator.getFileStatus(nested.getParent()).getPermission())
          .isEqualTo(new FsPermission(mode.equals("770") ? mode : "755"));
    }
  }

  @Test
  void ignoresDefaultCoordinatorsForNamedCluster() throws IOException {
    Configuration configuration = new Configuration(bob.getConf());
    configuration.set(
        "fs.spate.coordinator.addresses",
        Settings.load(TestCluster.getShared().getOperatorConfig())
            .getAddress(Setting.COORDINATOR_ADDRESSES, 0));
    assertThatThrownBy(() -> FileSystem.newInstance(URI.create("spate://archive/"), configuration))
        .hasMessageContaining("fs.spate.config.archive");
  }

  @Test
  void refusesListingWithoutSearchPermission() throws IOException {
    alice.create(file).close();
    operator.setPermission(directory, new FsPermission("744"));
    assertThatThrownBy(() -> bob.listStatus(directory)).isInstanceOf(AccessControlException.class);
  }

  @Test
  void reservesHomeDirectoryForItsUser() throws IOException {
    Path home = bob.getHomeDirectory();
    operator.delete(home.getParent(), true);
    alice.mkdirs(file);
    assertThatThrownBy(() -> alice.mkdirs(bob.getTrashRoot(file))).hasMessageContaining("reserved");
    operator.delete(home.getParent(), true);
    assertThatThrownBy(() -> alice.rename(file, home.getParent())).hasMessageContaining("reserved");
    alice.mkdirs(alice.getHomeDirectory());
    assertThatThrownBy(() -> alice.mkdirs(home)).hasMessageContaining("reserved");
    assertThatThrownBy(() -> alice.rename(file, home)).hasMessageContaining("reserved");
    assertThatThrownBy(() -> alice.createSymlink(file, home, false))
        .hasMessageContaining("reserved");
  }

  private static long countClientThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("spate-loop"))
        .count();
  }

  private FileSystem openFileSystem(java.nio.file.Path config) throws IOException {
    Configuration configuration = new Configuration();
    configuration.set("fs.spate.config", config.toString());
    configuration.set("fs.AbstractFileSystem.spate.impl", "io.spatefs.hadoop.SpateFs");
    configuration.setLong("fs.trash.interval", 60);
    FileSystem fileSystem = FileSystem.newInstance(ROOT, configuration);
    opened.add(fileSystem);
    return fileSystem;
  }
}
