package io.spatefs.platform.invoker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AotCacheTest {
  @Test
  void cacheIsNotUsedAfterAJarIsReplacedWithTheSameSizeAndMtime(@TempDir Path directory)
      throws IOException {
    Path library = Files.createDirectory(directory.resolve("lib"));
    Path dependency = Files.writeString(library.resolve("spate-namenode.jar"), "old");
    Path jar = Files.writeString(library.resolve("spate.jar"), "manifest");
    AotCache cache = new AotCache(List.of("false"), jar, directory, false);
    Files.createDirectory(directory.resolve("aot"));
    Path cacheFile = Files.createFile(cache.locateCache());
    assertThat(cache.findJvmOption()).contains("-XX:AOTCache=" + cacheFile);

    Path replacement = Files.writeString(directory.resolve("replacement"), "new");
    Files.setLastModifiedTime(replacement, Files.getLastModifiedTime(dependency));
    Files.move(replacement, dependency, StandardCopyOption.REPLACE_EXISTING);

    assertThat(cache.findJvmOption()).isEmpty();
  }
}
