# `unshare` took the last copy after a mirror had published one folder

Area: pruning. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

A mirror that was also an owner published one folder with `--path`. The first owner's folder was then deleted. `unshare` on the mirror exited 0, and none of 6 plates was left on any disk.

## Cause

The check took "the library holds the newest version" for "the publisher's folder has it". Most of those copies lay in `HOME/mirrors`, which the command went on to delete. With no mirror appointed there was no check at all.

## Fix

Only copies outside the device's stores count for `unshare`, and a publisher with a store of its own is among those that lose a copy. See [the gate](../one-gate-for-deletion.md).

## Test

`a_publisher_does_not_count_on_the_files_that_it_has_as_a_mirror` in `tests/cli/pruning/last_copies.rs`.
