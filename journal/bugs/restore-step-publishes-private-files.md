# A step of the restore publishes private files

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

An owner has only ever shared `--path out`. After a restore that command exits 2, and both the error and docs/backups.md say to share the whole folder. That publishes the rest of the folder, with no note.

## Cause

Every first `--path` was refused, since it would have built on the backup's version. The refusal and the manual advised a whole `share`.

## Fix

The step is now the owner's usual command, and no message advises dropping `--path`. A folder that had all of its last version may use `--path` at once. Files outside it that were withdrawn since the backup leave the share: reading showed that `--path --allow-revert` had kept them. See [going on after a restore](../going-on-after-a-restore.md).

## Test

`a_scratch_folder_keeps_its_earlier_tasks_and_its_private_files_stay_out` and `a_first_share_with_a_path_brings_back_no_withdrawn_file` in `tests/cli/restore/going_on.rs`.
