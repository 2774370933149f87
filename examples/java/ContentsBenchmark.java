import io.spatefs.client.SpateClient;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import java.util.UUID;

/** Times one thread's reads and writes of file contents. The argument is a client configuration. */
public final class ContentsBenchmark {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int BLOCK_COUNT = 1024;
  private static final int PAGE_BYTES = 4096;

  private interface Step {
    void run(int index) throws IOException;
  }

  public static void main(String[] arguments) throws IOException {
    Settings settings = Settings.load(Path.of(arguments[0]));
    try (SpateClient client = SpateClient.connect(settings);
        FileContents contents = new FileContents(client, settings)) {
      // The first round compiles the code.
      for (int round = 1; round <= 2; round++) {
        System.out.println("round " + round);
        String directory = "/benchmark-" + UUID.randomUUID();
        client.mkdir(directory);
        runRound(contents, directory);
        client.delete(directory, true);
      }
    }
  }

  private static void runRound(FileContents contents, String directory) throws IOException {
    Random random = new Random(1);
    byte[] block = new byte[BLOCK_BYTES];
    random.nextBytes(block);
    ByteBuffer buffer = ByteBuffer.allocate(BLOCK_BYTES);
    String large = directory + "/large";
    try (OpenFile file = contents.create(large, 0644, false)) {
      timeSteps("write 1 MiB", BLOCK_COUNT, index -> file.append(ByteBuffer.wrap(block)));
      timeSteps("publish 1 GiB", 1, index -> file.publish());
    }
    try (OpenFile file = contents.openForRead(large)) {
      timeSteps("read 1 MiB", BLOCK_COUNT, index -> readRange(file, buffer, index * BLOCK_BYTES, BLOCK_BYTES, block));
      timeSteps(
          "read 4 KiB at random",
          100_000,
          index -> readRange(file, buffer, drawPageOffset(random), PAGE_BYTES, block));
    }
    timeSteps(
        "create 4 KiB",
        500,
        index -> {
          try (OpenFile file = contents.create(directory + "/" + index, 0644, false)) {
            file.append(ByteBuffer.wrap(block, 0, PAGE_BYTES));
          }
        });
    timeSteps(
        "open and read 4 KiB",
        5000,
        index -> {
          try (OpenFile file = contents.openForRead(directory + "/" + index % 500)) {
            readRange(file, buffer, 0, PAGE_BYTES, block);
          }
        });
    try (OpenFile file = contents.create(directory + "/log", 0644, false)) {
      timeSteps(
          "append 100 bytes and publish",
          500,
          index -> {
            file.append(ByteBuffer.wrap(block, 0, 100));
            file.publish();
          });
    }
    try (OpenFile file = contents.openForWrite(large)) {
      timeSteps(
          "overwrite 4 x 4 KiB at random and publish",
          200,
          index -> {
            for (int page = 0; page < 4; page++) {
              file.write(ByteBuffer.wrap(block, 0, PAGE_BYTES), drawPageOffset(random));
            }
            file.publish();
          });
      timeSteps(
          "cut 1 byte and publish",
          10,
          index -> {
            file.truncate(file.getSize() - 1);
            file.publish();
          });
    }
  }

  private static int drawPageOffset(Random random) {
    return random.nextInt(BLOCK_COUNT * BLOCK_BYTES / PAGE_BYTES) * PAGE_BYTES;
  }

  private static void readRange(OpenFile file, ByteBuffer buffer, int offset, int length, byte[] block)
      throws IOException {
    file.read(buffer.clear().limit(length), offset);
    if (!buffer.flip().equals(ByteBuffer.wrap(block, offset % BLOCK_BYTES, length))) {
      throw new IOException("wrong bytes at offset " + offset);
    }
  }

  private static void timeSteps(String name, int count, Step step) throws IOException {
    long startNanos = System.nanoTime();
    for (int index = 0; index < count; index++) {
      step.run(index);
    }
    System.out.printf("%-42s %10.1f us%n", name, (System.nanoTime() - startNanos) / 1e3 / count);
  }
}
