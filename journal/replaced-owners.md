# Answers of a replaced owner

**Problem.** The store fences a replaced owner's commits, but three of its answers needed no commit, and let another partition destroy something. Its lease alone kept it from giving them, and a paused machine's lease seems valid.

| Answer | What it allowed | Fence |
|---|---|---|
| "That rename has no decision" | The destination aborts a rename whose source entry is gone | The intent names the source's epoch. An owner of an earlier epoch refuses |
| "That decision is applied", because the intent is unknown | The source deletes the decision, and the intent is later aborted | The reply waits for a commit of the answering epoch |
| "That directory is empty" | A directory with children is removed | The same. A visit of many directories asks for it once per partition and round |

| Option | Verdict |
|---|---|
| Rely on the [lease gate](paused-machines.md) | Rejected as the only defence: it needs some clock to have run, and these three lose data |
| Confirm the lease before each such answer | Rejected: it takes a round trip too, and proves less than the store's epoch |
| **Compare epochs, or wait for a commit** | Chosen. `rmdir` of a directory costs one more commit |

`ReplacedOwnerScenarioTest` claims a partition behind its owner's back and asks for each answer.
