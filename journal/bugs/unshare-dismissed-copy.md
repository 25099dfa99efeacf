# `unshare` deleted a dismissed mirror's copy, the only one

Area: pruning. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

An administrator whose device mirrored a lost laptop's share removed the laptop, which dismissed the mirror. `unshare` there exited 0, and none of 6 plates was left.

## Cause

The check returned at once when no mirror was appointed, and the command then swept its own device's store all the same.

## Fix

A device that is neither publisher nor mirror leaves its store alone, and says where it is. The gate would also keep its last whole version.

## Test

`a_dismissed_mirror_keeps_its_copy_when_it_runs_the_command_itself` in `tests/cli/pruning/last_copies.rs`.

## Tried and dropped

Deleting that copy when another is proven was considered. The manual promises that a dismissed mirror's copy is never touched, and it may have old versions that nobody else has.
