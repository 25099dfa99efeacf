# A former publisher with a small disk fails every `prune`

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A laptop once published a share, which has since outgrown half of its free disk. The server and the appointed mirror are whole. Every `prune` exits 6 while the laptop runs, even with `--last-copy`.

docs/mirrors.md says that nobody has appointed such a copy, so that `prune` goes on without it while it is off. The known issues name only `mirror verify` and `--wait`. In release 0.6 too: no, as it filled the home.

## Cause

`worth_awaiting` waits for an unasked mirror that answers. Its copy reports `Failed` by `unasked::require_room`, and `wait_for_copies` wants `Complete`. `has_pruned` is true only beside lost files, so the wait fails though the laptop has nothing left to delete.

## Fix

A copy that nobody appointed gives up its pruned versions and its tree, once another copy is confirmed, even if the newest version will not fit. It then answers that it has pruned.

Not waiting for it at all was weighed and dropped: `prune` would exit 0 while the laptop's tree kept the pruned files.

## Test

`a_prune_frees_a_small_home_and_does_not_wait_for_its_copy` in `tests/cli/mirror_upkeep/limits.rs`.
