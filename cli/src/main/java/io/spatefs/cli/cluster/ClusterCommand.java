package io.spatefs.cli.cluster;

import picocli.CommandLine.Command;

/** {@code spate cluster}. */
@Command(
    name = "cluster",
    description = "Starts and stops a cluster on this machine, or configures one on several.",
    subcommands = {
      UpCommand.class,
      DownCommand.class,
      InitCommand.class,
      ReplaceInstancesCommand.class
    })
public final class ClusterCommand {}
