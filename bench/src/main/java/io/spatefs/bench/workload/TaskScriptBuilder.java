package io.spatefs.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Listing;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.workload.TaskScript.Task;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Builds a {@link TaskScript}, and derives each answer from a model of the task's namespace.
 *
 * <p>A template is a path relative to the job directory, in which {@code #} stands for the task's
 * unique name. A task writes only paths that contain it, so other tasks cannot change an answer.
 */
final class TaskScriptBuilder {
  private static final int SHARED_INDEX = -1;

  /** An entry of the model. {@code index} is that in {@link Task#entries}, or SHARED_INDEX. */
  private record Entry(EntryType type, int index) {}

  private final TreeMap<String, Entry> model = new TreeMap<>();
  private final Map<String, EntryType> sharedEntries = new TreeMap<>();
  private final List<Function<Task, Step>> instructions = new ArrayList<>();
  private final Set<String> writtenDirectories = new HashSet<>();
  private final Set<String> listedDirectories = new HashSet<>();
  private int entryCount;
  private int inputCount;

  TaskScriptBuilder() {
    model.put("", new Entry(EntryType.DIRECTORY, SHARED_INDEX));
  }

  /** Has the setup create {@code template} and its ancestors. */
  void addSharedEntry(String template, EntryType type) {
    checkArgument(!isPrivate(template), "shared entry %s contains the task's name", template);
    if (!model.containsKey(template)) {
      addSharedEntry(getParent(template), EntryType.DIRECTORY);
      model.put(template, new Entry(type, SHARED_INDEX));
      sharedEntries.put(template, type);
    }
  }

  void statInput() {
    inputCount++;
    instructions.add(task -> task.reads.statFile(task.random));
  }

  void listInputs() {
    inputCount++;
    instructions.add(task -> task.reads.listDirectory(task.random));
  }

  /** Stats each of {@code templates}, which may be absent. */
  void statPaths(String... templates) {
    for (String template : templates) {
      Entry entry = model.get(template);
      if (entry == null) {
        instructions.add(task -> Step.expectMissing(task.resolvePath(template)));
      } else if (entry.index == SHARED_INDEX) {
        addInstruction(
            OperationKind.STAT,
            template,
            Check.expectEntry(entry.type, TaskScript.deriveSharedMode(template, entry.type)));
      } else {
        instructions.add(task -> task.entries[entry.index].statAt(task.resolvePath(template)));
      }
    }
  }

  /** Stats an existing directory and reads its times, as Hadoop's {@code getFileStatus} does. */
  void statDirectory(String template) {
    checkArgument(getEntry(template).type == EntryType.DIRECTORY, "%s is a file", template);
    statPaths(template);
    addInstruction(OperationKind.DIRECTORY_TIME, template, Check.DIRECTORY);
  }

  void listDirectory(String template) {
    checkArgument(getEntry(template).type == EntryType.DIRECTORY, "%s is a file", template);
    listedDirectories.add(template);
    List<String> names =
        getDescendants(template).keySet().stream()
            .filter(child -> getParent(child).equals(template))
            .map(child -> child.substring(template.length() + 1))
            .toList();
    instructions.add(
        task ->
            new Step(
                Operation.of(OperationKind.LIST, task.resolvePath(template)),
                Check.expectListing(
                    names.size(),
                    names.stream().map(task::expandTemplate).mapToLong(Listing::hashName).sum())));
  }

  /** Creates a file, or expects {@code NOT_FOUND} if its parent is absent. */
  void createFile(String template) {
    if (model.containsKey(getParent(template))) {
      createEntry(template, EntryType.FILE);
    } else {
      addInstruction(OperationKind.CREATE, template, Check.expectStatus(Status.NOT_FOUND));
    }
  }

  /** Gives the file {@code existing}, which may be shared, the further name {@code destination}. */
  void linkFile(String existing, String destination) {
    Entry entry = getEntry(existing);
    checkArgument(entry.type == EntryType.FILE, "%s is a directory", existing);
    boolean shared = entry.index == SHARED_INDEX;
    int index = shared ? entryCount++ : entry.index;
    putEntry(destination, new Entry(EntryType.FILE, index));
    instructions.add(
        task -> {
          if (shared) {
            task.entries[index] =
                new OwnedEntry(EntryType.FILE, TaskScript.deriveSharedMode(existing, entry.type));
          }
          return task.entries[index].addLink(
              task.resolvePath(existing), task.resolvePath(destination));
        });
  }

  void makeDirectory(String template) {
    createEntry(template, EntryType.DIRECTORY);
  }

  /** Makes {@code template} and its absent ancestors in one operation. */
  void makeDirectories(String template) {
    int firstIndex = entryCount;
    addDirectories(template);
    int endIndex = entryCount;
    instructions.add(
        task -> {
          for (int index = firstIndex; index < endIndex; index++) {
            task.entries[index] = new OwnedEntry(EntryType.DIRECTORY);
          }
          return Step.expectSuccess(Operation.of(OperationKind.MKDIRS, task.resolvePath(template)));
        });
  }

  /** Changes a file's mode, which also stands for a commit of its contents or a change of times. */
  void updateFile(String template) {
    Entry entry = getEntry(template);
    checkArgument(
        isPrivate(template) && entry.type == EntryType.FILE, "%s is no file of the task", template);
    instructions.add(
        task -> task.entries[entry.index].changeMode(task.resolvePath(template), task.random));
  }

  void renameEntry(String source, String destination) {
    Entry entry = getEntry(source);
    Map<String, Entry> descendants = Map.copyOf(getDescendants(source));
    removeTree(source);
    putEntry(destination, entry);
    descendants.forEach(
        (path, child) -> model.put(destination + path.substring(source.length()), child));
    instructions.add(
        task ->
            task.entries[entry.index].rename(
                task.resolvePath(source), task.resolvePath(destination)));
  }

  /** Deletes a file, or a directory recursively. */
  void deleteEntry(String template) {
    boolean recursive = getEntry(template).type == EntryType.DIRECTORY;
    removeTree(template);
    instructions.add(
        task ->
            Step.expectSuccess(
                recursive
                    ? Operation.ofRecursiveDelete(task.resolvePath(template))
                    : Operation.of(OperationKind.DELETE, task.resolvePath(template))));
  }

  /** Returns the templates of the task's own entries of {@code type}, sorted. */
  List<String> findPrivateEntries(EntryType type) {
    return model.keySet().stream()
        .filter(template -> isPrivate(template) && getEntry(template).type == type)
        .toList();
  }

  TaskScript build() {
    for (String directory : listedDirectories) {
      checkArgument(
          isPrivate(directory) || !writtenDirectories.contains(directory),
          "the listing of %s depends on other tasks",
          directory);
    }
    return new TaskScript(
        ImmutableMap.copyOf(sharedEntries),
        List.copyOf(instructions),
        entryCount,
        (double) inputCount / instructions.size());
  }

  private void addInstruction(OperationKind kind, String template, Check check) {
    instructions.add(task -> new Step(Operation.of(kind, task.resolvePath(template)), check));
  }

  private void createEntry(String template, EntryType type) {
    int index = entryCount++;
    putEntry(template, new Entry(type, index));
    instructions.add(
        task -> {
          task.entries[index] = new OwnedEntry(type);
          return task.entries[index].createAt(task.resolvePath(template));
        });
  }

  private void addDirectories(String template) {
    if (!model.containsKey(template)) {
      addDirectories(getParent(template));
      putEntry(template, new Entry(EntryType.DIRECTORY, entryCount++));
    }
  }

  private void putEntry(String template, Entry entry) {
    checkArgument(isPrivate(template), "%s lacks the task's name", template);
    String parent = getParent(template);
    checkArgument(getEntry(parent).type == EntryType.DIRECTORY, "%s is a file", parent);
    checkArgument(model.putIfAbsent(template, entry) == null, "%s already exists", template);
    writtenDirectories.add(parent);
  }

  private void removeTree(String template) {
    checkArgument(isPrivate(template), "%s lacks the task's name", template);
    getDescendants(template).clear();
    model.remove(template);
  }

  private Entry getEntry(String template) {
    Entry entry = model.get(template);
    if (entry == null) {
      throw new IllegalArgumentException(template + " does not exist");
    }
    return entry;
  }

  private SortedMap<String, Entry> getDescendants(String template) {
    return model.subMap(template + '/', template + (char) ('/' + 1));
  }

  private static boolean isPrivate(String template) {
    return template.contains(TaskScript.TASK_NAME);
  }

  private static String getParent(String template) {
    return template.substring(0, Math.max(0, template.lastIndexOf('/')));
  }
}
