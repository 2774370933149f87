package io.spatefs.chaos;

import io.spatefs.chaos.scenario.MountScenario;
import io.spatefs.chaos.scenario.RandomScenario;
import io.spatefs.chaos.scenario.StampedeScenario;
import io.spatefs.chaos.scenario.StormScenario;
import io.spatefs.chaos.scenario.SubtreeScenario;
import io.spatefs.chaos.scenario.ZombieScenario;
import io.spatefs.chaos.scenario.ZoneScenario;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code spate chaos}. */
@Command(
    name = "chaos",
    description = "Injects faults into a cluster under load and checks every answer.",
    subcommands = ChaosCommand.Run.class)
public final class ChaosCommand {
  @Command(
      name = "run",
      description = "Runs one scenario, then fsck. Exits with 0 if both found nothing wrong.")
  static final class Run {
    @Command(
        name = "storm",
        showDefaultValues = true,
        description = "Writes to a directory that every instance caches, with sharers frozen.")
    int runStorm(@Mixin ChaosRun run, @Mixin StormScenario scenario) throws IOException {
      return run.execute(scenario);
    }

    @Command(
        name = "stampede",
        showDefaultValues = true,
        description = "Adds cold instances quickly, then kills all instances at once.")
    int runStampede(@Mixin ChaosRun run, @Mixin StampedeScenario scenario) throws IOException {
      return run.execute(scenario);
    }

    @Command(
        name = "zombie",
        showDefaultValues = true,
        description = "Wakes a frozen owner that has a stale cache and requests in its sockets.")
    int runZombie(@Mixin ChaosRun run, @Mixin ZombieScenario scenario) throws IOException {
      return run.execute(scenario);
    }

    @Command(
        name = "subtree",
        showDefaultValues = true,
        description = "Renames a large directory during creates inside it, then deletes it.")
    int runSubtree(@Mixin ChaosRun run, @Mixin SubtreeScenario scenario) throws IOException {
      return run.execute(scenario);
    }

    @Command(
        name = "mounts",
        showDefaultValues = true,
        description = "Changes what many clients cache, and what a frozen or killed mount caches.")
    int runMounts(@Mixin ChaosRun run, @Mixin MountScenario scenario) throws IOException {
      return run.execute(scenario);
    }

    @Command(
        name = "zone",
        showDefaultValues = true,
        description = "Cuts the power of one zone, and restores it.")
    int runZone(@Mixin ChaosRun run, @Mixin ZoneScenario scenario) throws IOException {
      return run.execute(scenario);
    }

    @Command(
        name = "random",
        showDefaultValues = true,
        description = "Kills, freezes and starts processes at random.")
    int runRandom(@Mixin ChaosRun run, @Mixin RandomScenario scenario) throws IOException {
      return run.execute(scenario);
    }
  }
}
