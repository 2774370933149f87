package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.cli.SpateCommand;
import io.spatefs.platform.local.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs {@code bin/spate} and other programs as a user's script would, in the C locale. */
public final class Cli {
  public static final Path ROOT =
      Path.of(System.getProperty("spate.root", "..")).toAbsolutePath().normalize();

  private Cli() {}

  /** What a program returned and printed. */
  public record Result(int exitStatus, String output, String errors) {
    /** Returns the standard output, after asserting success. */
    public String requireOutput() {
      assertThat(exitStatus).as("exit status after:%n%s%s", output, errors).isZero();
      return output;
    }

    /** Asserts a failure that was reported in one line with each of {@code fragments}. */
    public void assertError(String... fragments) {
      assertThat(exitStatus).as("exit status after:%n%s%s", output, errors).isNotZero();
      assertThat(errors).contains(fragments).hasLineCount(1);
    }
  }

  /** Runs {@code bin/spate} with {@code SPATE_CONFIG} set for {@code cluster}. */
  public static Result run(LocalCluster cluster, String... arguments) throws IOException {
    return run(buildCommand(cluster, arguments));
  }

  public static ProcessBuilder buildCommand(LocalCluster cluster, String... arguments) {
    ProcessBuilder builder = new ProcessBuilder(ROOT.resolve("bin/spate").toString());
    builder.command().addAll(List.of(arguments));
    builder.environment().put("SPATE_CONFIG", cluster.getClientConfig().toString());
    builder.environment().put("LC_ALL", "C");
    return builder;
  }

  public static Result run(ProcessBuilder builder) throws IOException {
    Path output = Files.createTempFile("spate", ".out");
    Path errors = Files.createTempFile("spate", ".err");
    builder.environment().putIfAbsent("JAVA_HOME", System.getProperty("java.home"));
    Process process =
        builder.redirectOutput(output.toFile()).redirectError(errors.toFile()).start();
    try {
      process.getOutputStream().close();
      return new Result(process.waitFor(), Files.readString(output), Files.readString(errors));
    } catch (InterruptedException e) {
      process.destroy();
      throw new AssertionError(
          builder.command()
              + " timed out after:\n"
              + Files.readString(output)
              + Files.readString(errors),
          e);
    } finally {
      Files.delete(output);
      Files.delete(errors);
    }
  }

  /** Saves the start of a JVM. Captures only what the command prints through picocli. */
  public static Result runInProcess(LocalCluster cluster, String... arguments) {
    String[] allArguments =
        Stream.concat(Stream.of(arguments), Stream.of("--config=" + cluster.getClientConfig()))
            .toArray(String[]::new);
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitStatus =
        SpateCommand.createCommandLine(allArguments)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(allArguments);
    return new Result(exitStatus, output.toString(), errors.toString());
  }
}
