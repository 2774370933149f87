package io.spatefs.cli.fs;

import picocli.CommandLine.Command;

/** {@code spate fs}: the namespace through the commands of coreutils. */
@Command(
    name = "fs",
    description = "Reads and changes the namespace, as coreutils do. Paths are absolute.",
    subcommands = {
      LsCommand.class,
      StatCommand.class,
      DuCommand.class,
      FindCommand.class,
      MkdirCommand.class,
      TouchCommand.class,
      MvCommand.class,
      RmCommand.class,
      ChmodCommand.class,
      ChownCommand.class,
      LnCommand.class,
      ReadlinkCommand.class,
      PutCommand.class,
      GetCommand.class,
      CatCommand.class,
      RewriteCommand.class,
    })
public final class FsCommand {}
