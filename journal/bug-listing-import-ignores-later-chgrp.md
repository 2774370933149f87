# A listing import trusted outdated attributes

**Found by** the tester of the operator's tools, with `listing-import-ignores-later-chgrp`. A member of a withdrawn group could read the copy. In
`import-copy-stops-at-changed-listed-file`, one grown file stopped every attempt midway.

**Cause.** `ListedFiles` compared only the mode, and only warned of a changed file.

**Fix.** Owner and group come from the source, which also limits the set-id bits; another type is a mismatch. With `--copy`, a changed file fails the
validation.

**Cost.** Names are those of the importing machine, as with `--tree`.

**Test.** `ImportedSourceTest` failed before the fix, and passes with it.
