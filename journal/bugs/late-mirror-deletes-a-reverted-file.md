# A mirror that missed a revert deletes the last copy of its file

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it shows

One of two mirrors is off for a `revert` and a `prune`, and the other is then lost. The first starts, prunes before it copies, and deletes a file of the newest version.

## Cause

Before a deletion, a mirror read the manifests that it lacked only of tagged and granted versions. It assumed that any other version's files would come from the publisher, which is untrue after a revert.

## Fix

It deletes nothing without the newest version's manifest. It also tries for those of the other versions among the last 17 that stay. Those are not required, as a mirror could then free nothing while an earlier publisher is off.

## Test

`a_mirror_that_missed_a_revert_keeps_its_files_through_a_late_prune` in `tests/cli/pruning/replaced_files.rs`.
