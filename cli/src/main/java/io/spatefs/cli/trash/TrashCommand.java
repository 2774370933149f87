package io.spatefs.cli.trash;

import picocli.CommandLine.Command;

/** {@code spate trash}. */
@Command(
    name = "trash",
    description = "Lists, restores and purges deleted entries. Paths are absolute.",
    subcommands = {ListCommand.class, RestoreCommand.class, PurgeCommand.class, SetCommand.class})
public final class TrashCommand {}
