# The first `--path` after a restore deletes a file that was put back

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to restores and grantors.

## How it showed

After the backup, a plate was deleted by mistake and put back. After the restore, a job's `--path renders --allow-revert` deleted that plate, and the owner's unchanged folder was then refused for it.

## Cause

`withdrawn_outside` took every withdrawal since the backup as final. Nothing records that a file came back.

## Fix

Such a run is refused, and names the files. The folder with the latest files can go first, or `--delete-unseen` deletes them.

Two other ways were rejected by reading. Keeping the files would let a withdrawn one out again. Looking in the home's last version is wrong if another owner published later, or the home is itself from a backup.

## Test

`a_first_share_with_a_path_deletes_no_file_that_was_put_back` in `tests/cli/restore/going_on.rs`.
