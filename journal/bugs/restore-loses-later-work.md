# After a restore, a mirror dropped later work outside its restored paths

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A mirror held one shot at the backup and the whole share afterwards. Later work in another shot existed only there. The old files were shared again and pruned, and nothing was set aside.

## Cause

The mirror compared the unknown version with the newest only within its present appointment.

## Fix

It compares all of each unknown version with what it must hold of the newest. Whatever it cannot compare counts as lost, and is set aside.

## Test

`tests/cli/restore/later_work.rs`, `a_mirror_keeps_later_work_that_lies_outside_its_restored_paths`.

The tester's script came to pass for a wrong reason: its `share` is now refused without `--allow-revert`, so nothing was pruned. With that option the later work is set aside.
