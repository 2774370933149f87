package io.spatefs.chaos.load;

import io.spatefs.chaos.history.Operation;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.Requests;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ListingPage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Workers that share one small subtree. They run in rounds; each round ends with a listing of the
 * subtree, is checked for linearizability and is dropped, so memory does not grow with the run.
 */
final class CheckedGroup {
  private static final int MAX_ROUND_LENGTH = 96;

  private final SpatePath root;
  private final Results results;
  private final RequestGenerator generator;
  private final int roundLength;
  private final List<Worker> workers;
  private final List<Operation> history = Collections.synchronizedList(new ArrayList<>());

  /** The root of the subtree and its ancestors. */
  private final Map<String, Attributes> fixedEntries;

  /** Runs one operation at a time, at its own pace. */
  interface Worker {
    Operation execute(Supplier<ClientRequest.Builder> request);
  }

  CheckedGroup(
      SpatePath root,
      Map<String, Attributes> fixedEntries,
      List<Worker> workers,
      Results results,
      RandomGenerator random) {
    this.root = root;
    this.fixedEntries = fixedEntries;
    this.workers = workers;
    this.results = results;
    // Lengths differ, so that the groups do not all list their subtrees at once.
    roundLength = random.nextInt(MAX_ROUND_LENGTH / 3, MAX_ROUND_LENGTH);
    generator = new RequestGenerator(root, random);
  }

  void runRounds(BooleanSupplier stopped) {
    Map<String, Attributes> initialEntries = fixedEntries;
    while (!stopped.getAsBoolean()) {
      history.clear();
      generator.resetEntries(initialEntries);
      Tasks.startAll(workers.size(), index -> runWorker(workers.get(index), stopped)).join();
      Map<String, Attributes> finalEntries = new TreeMap<>(fixedEntries);
      listSubtree(root, finalEntries);
      results.checkHistory(initialEntries, history);
      if (history.stream().anyMatch(operation -> operation.reply() == null)) {
        // The run has failed, and the next round would not know its initial state.
        return;
      }
      initialEntries = finalEntries;
    }
  }

  private void runWorker(Worker worker, BooleanSupplier stopped) {
    for (int index = 0; index < roundLength && !stopped.getAsBoolean(); index++) {
      Operation operation = worker.execute(generator::drawRequest);
      history.add(operation);
      Attributes attributes = operation.mayMutate() ? operation.getAttributes() : null;
      if (attributes != null) {
        generator.applyMutation(operation.request(), attributes);
      }
    }
  }

  private void listSubtree(SpatePath directory, Map<String, Attributes> entries) {
    Operation listing =
        workers.getFirst().execute(() -> Requests.list(directory, Requests.DEFAULT_PAGE_SIZE));
    history.add(listing);
    if (listing.reply() == null) {
      return;
    }
    ListingPage page = Messages.parse(ListingPage.parser(), listing.reply().getPage());
    for (int index = 0; index < page.getNamesCount(); index++) {
      DirectoryEntry child = DirectoryEntry.decode(page, index);
      SpatePath path = directory.resolve(child.name());
      entries.put(path.toString(), child.attributes());
      if (child.attributes().getType() == EntryType.DIRECTORY) {
        listSubtree(path, entries);
      }
    }
  }
}
