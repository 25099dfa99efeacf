# After a restore, a scratch folder deletes its earlier task's frames

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A node has only ever shared with `--path --wait`, and has emptied its folder for the next task. Step 6 of a restore has it share the whole folder. That exits 0 with no note, and the first task's frames leave the newest version.

## Cause

`Comparison::start` treated a folder whose record equals the backup's version, or a later one, as if the share had no version. Nothing then counted as lost, so the rule for emptied folders had nothing to spare.

## Fix

Such a folder builds on the version that its record equals, by the ordinary rule. That also keeps tasks from after the backup, which a comparison with the backup's version would not. See [going on after a restore](../going-on-after-a-restore.md).

## Test

`a_scratch_folder_keeps_its_earlier_tasks_and_its_private_files_stay_out` in `tests/cli/restore/going_on.rs`.
