package io.spatefs.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.AttributeChanges;
import io.spatefs.protocol.wire.Attributes;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.tools.DistCp;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The real DistCp, as a local job, changes nothing behind a link below its destination. */
class DistCpIT extends ContentsFixture {
  @TempDir Path scratchDirectory;

  /** Which configuration the file system of the tasks has. */
  enum Launch {
    /** Their own, as on a cluster. */
    SEPARATE_TASKS,
    /** The driver's. */
    COMMAND,
    /** That of a program that used the file system before it started DistCp. */
    EMBEDDED
  }

  @BeforeEach
  void createTrees() throws IOException {
    for (String file :
        List.of(
            "source/shared/rows",
            "source/plain",
            "outside/rows",
            "outside/extra",
            "target/obsolete")) {
      alice.client.mkdirs(directory + "/" + Path.of(file).getParent());
      alice.writeFile(directory + "/" + file, file.getBytes(UTF_8));
    }
    alice.client.setAttributes(directory + "/source/shared", new AttributeChanges().setMode(0777));
  }

  @AfterEach
  void closeCachedFileSystem() throws IOException {
    FileSystem.get(URI.create("spate:///"), createConfiguration()).close();
  }

  /** DistCp retries each refused file for several seconds, so not all combinations run. */
  @ParameterizedTest
  @CsvSource({
    "SEPARATE_TASKS, shared, ../outside, -update -delete -ppt",
    "EMBEDDED, shared, ../outside, -update -delete -ppt",
    "COMMAND, plain, ../outside/rows, -overwrite -direct"
  })
  void changesNothingBehindLink(Launch launch, String name, String linkTarget, String options)
      throws Exception {
    alice.client.createSymlink(directory + "/target/" + name, linkTarget);
    List<Attributes> expected = statOutside();

    assertThat(runDistCp(launch, options, "target")).isNotZero();

    assertThat(statOutside()).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource
  void deletesLinkThatTheSourceLacks(Launch launch) throws Exception {
    alice.client.createSymlink(directory + "/target/link", "../outside");
    List<Attributes> expected = statOutside();

    assertThat(runDistCp(launch, "-update -delete -ppt", "target")).isZero();

    assertTargetEqualsSource();
    assertThat(statOutside()).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource
  void copiesToDestinationBehindLink(Launch launch) throws Exception {
    alice.client.createSymlink(directory + "/project", ".");

    assertThat(runDistCp(launch, "-update -delete -ppt", "project/target")).isZero();

    assertTargetEqualsSource();
  }

  private void assertTargetEqualsSource() throws IOException {
    assertThat(alice.listNames(directory + "/target")).containsExactly("plain", "shared");
    assertThat(readText(directory + "/target/shared/rows")).isEqualTo("source/shared/rows");
    assertThat(alice.client.stat(directory + "/target/shared").getMode()).isEqualTo(0777);
  }

  private int runDistCp(Launch launch, String options, String destination) throws Exception {
    Configuration configuration = createConfiguration();
    configuration.setBoolean("fs.spate.impl.disable.cache", launch == Launch.SEPARATE_TASKS);
    if (launch == Launch.EMBEDDED) {
      FileSystem.get(URI.create("spate:///"), createConfiguration());
    }
    String prefix = " spate://" + directory + "/";
    return new DistCp(configuration, null)
        .run((options + prefix + "source" + prefix + destination).split(" "));
  }

  private Configuration createConfiguration() throws IOException {
    Configuration configuration = new Configuration();
    configuration.set("fs.spate.config", cluster.getUserConfig("alice").toString());
    configuration.set("hadoop.tmp.dir", scratchDirectory.toString());
    configuration.set("mapreduce.jobtracker.staging.root.dir", scratchDirectory.toString());
    configuration.setInt("mapreduce.client.completion.pollinterval", 50);
    configuration.setInt("mapreduce.client.progressmonitor.pollinterval", 50);
    return configuration;
  }

  private List<Attributes> statOutside() throws IOException {
    List<Attributes> attributes =
        new ArrayList<>(List.of(alice.client.stat(directory + "/outside")));
    alice.client.list(directory + "/outside").forEach(entry -> attributes.add(entry.attributes()));
    return attributes;
  }
}
