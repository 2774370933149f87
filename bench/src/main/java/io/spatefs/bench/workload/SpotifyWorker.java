package io.spatefs.bench.workload;

import io.spatefs.protocol.SpatePath;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The operation mix of Spotify's HDFS cluster, as published with HopsFS. Writes go to the worker's
 * own directory, and so does a tenth of the reads; the others go to shared inputs.
 */
final class SpotifyWorker implements Worker {
  // Cumulative shares of 10,000 operations. Stat includes open.
  private static final int STAT_END = 6873 + 1700;
  private static final int LIST_END = STAT_END + 901;
  private static final int CREATE_END = LIST_END + 270;
  private static final int RENAME_END = CREATE_END + 130;
  private static final int DELETE_END = RENAME_END + 75;
  private static final int SETATTR_END = DELETE_END + 49;
  private static final int MKDIR_END = SETATTR_END + 2;
  private static final double OWN_READ_FRACTION = 0.1;

  static final double INPUT_FRACTION = (1 - OWN_READ_FRACTION) * LIST_END / MKDIR_END;

  private final ReadSource inputs;
  private final Supplier<SpatePath> newPaths;
  private final RandomGenerator random;
  private @Nullable OwnedDirectory directory;

  SpotifyWorker(ReadSource inputs, Supplier<SpatePath> newPaths, RandomGenerator random) {
    this.inputs = inputs;
    this.newPaths = newPaths;
    this.random = random;
  }

  @Override
  public Step createNextStep() {
    int draw = random.nextInt(MKDIR_END);
    if (directory == null || draw >= SETATTR_END) {
      directory = new OwnedDirectory(newPaths.get());
      return directory.makeDirectory();
    }
    if (draw < LIST_END) {
      if (random.nextDouble() < OWN_READ_FRACTION) {
        return draw < STAT_END ? directory.statFile(random) : directory.listFiles();
      }
      return draw < STAT_END ? inputs.statFile(random) : inputs.listDirectory(random);
    }
    if (draw < CREATE_END || directory.isEmpty()) {
      return directory.createFile();
    }
    if (draw < RENAME_END) {
      return directory.renameFile(directory, random);
    }
    return draw < DELETE_END ? directory.deleteFile(random) : directory.changeFileMode(random);
  }

  @Override
  public void reset() {
    directory = null;
  }
}
