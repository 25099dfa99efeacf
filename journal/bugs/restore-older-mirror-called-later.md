# After a restore, a mirror that was only behind was said to hold later work

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

One of two mirrors had missed the last version before the backup. `mirror list` named it as the holder of later work. The manual's next step shared its tree, and `prune --keep 1` then deleted the backup's newest version.

## Cause

The mirror called any root but the ledger's newest unknown, although the ledger listed it as an earlier version. And the first `share` after a restore was compared with nothing.

## Fix

The mirror asks the group which of its roots are unknown, and waits for an owner only if its newest is. The comparison in `share` now also runs after a restore, which came with the rule that a publication undoes nothing unawares.

## Test

`tests/cli/restore/later_work.rs`, `a_mirror_that_is_only_behind_is_not_said_to_hold_later_work`. It also shows that `prune` still frees such a mirror.

## Tried and dropped

Using the list of kept versions. A mirror that the restore did not trust may not read it, and it is empty for a share that has ended.
