# A full mirror deleted the only whole version, for a publisher that had no files

Area: pruning. State: fixed.

## Found by

An independent tester of the known issues.

## How it showed

A mirror with no room for two versions was away during `prune`. The publisher's folder was lost while its `serve` ran. The mirror came back and deleted its tree: no old or new file was left on any disk.

## Cause

`make_room` asked only whether the publisher answered.

## Fix

The tree goes only through [the gate](../one-gate-for-deletion.md): with `--last-copy`, or for a whole copy of the newest version that has just been confirmed.

## Test

`a_full_mirror_keeps_the_only_whole_version_for_a_publisher_that_has_lost_its_files` in `tests/cli/full_disk.rs`. `prune_makes_room_on_a_mirror_that_cannot_hold_two_versions` is the other side.

## Tried and dropped

Always asking for `--last-copy` would also cover a publisher that is lost during the copy. But a plain `prune` could then never free such a disk, and the publisher's copy is as whole as the tree was.
