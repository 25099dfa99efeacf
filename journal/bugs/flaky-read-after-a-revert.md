# A test reads a reverted file before any peer serves it

Area: pruning. State: fixed.

**Found by** a run of the tests of pruning on a busy machine.

**How it shows.** `a_reverted_file_stays_once_its_mirror_has_gone` reverts, removes the only mirror, prunes and reads at once. `cat` said that no reachable peer holds the path, and to try later. With 80 copies of the test at once, 193 of 245 runs failed. With 40, none of 324 did.

**Wrong guesses.** That the prune had deleted the file: the replaced file was on disk in each failed run that was looked at. That [the sweep's fix](sweep-deletes-a-granted-file-after-a-prune.md) caused it: the build before fails as often.

**Cause.** The refusal passes by itself. The owner's peer probably learns of the reverted version after the command returns. That was not traced, and the delay was not measured.

**Fix.** Only the test changed: it waits until the file is served. Under one load it then passed 69 of 69 runs, while the old test failed 12 of 21. A lost file still fails it.
