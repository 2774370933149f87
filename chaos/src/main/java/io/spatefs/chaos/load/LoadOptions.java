package io.spatefs.chaos.load;

import picocli.CommandLine.Option;

/** The size of the checked load that runs during every scenario. */
public final class LoadOptions {
  private static final int RATE_PER_WORKER = 10;
  private static final int RATE_PER_CLIENT = 15_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      defaultValue = "2000",
      description = "Operations per second of the open-loop load.")
  int rate;

  @Option(
      names = "--race-groups",
      paramLabel = "N",
      defaultValue = "4",
      description = "Additional closed-loop groups of four workers that race on a few names.")
  int raceGroupCount;

  int getWorkerCount() {
    return Math.ceilDiv(rate, RATE_PER_WORKER);
  }

  int getClientCount() {
    return 2 + rate / RATE_PER_CLIENT;
  }
}
