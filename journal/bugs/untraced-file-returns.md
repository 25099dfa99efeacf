# A withdrawn file of which the group has no trace returns

Area: publishing. State: fixed.

## How it showed

The trace is missing if release 0.5 withdrew the file, if it fell beyond the group's bounds, or if the group was restored from an earlier backup.
[Most old copies are refused](../emptied-folders-and-old-copies.md#old-copies) in the first two cases. These three were published, with exit code 0:

- The file was copied by hand into a folder that has a record.
- An old copy was shared with `--path secret`, where all of `secret` had been withdrawn.
- After a restore, a copy with no record was shared whole.

## Fix

[A device keeps the traces of all that it withdraws](../keeping-withdrawals.md), and gives the group those that it lacks. [Mirrors and other owners copy them](../withdrawals-go-with-versions.md) with each version. Two cases were left, in which no trace is at hand:

- **Withdrawn after the backup, by an owner that is off.** The error advised `--allow-exposure`, which is about excludes, and that published the file. Now a file that the folder's record does not know is refused until each other owner has answered once, or is no longer an owner. `--allow-revert` overrides that. The price is that real new files wait too. The first try held every folder, and so refused a server's new work while a laptop was off. A folder that had all of the backup's version is now exempt, so a file that was copied into that one by hand still returns.
- **Withdrawn and pruned under release 0.5.** A `--path` with only new files passed for a job. Now they are refused if the folder has no recorded origin, has files of the share outside the path, and they are dated before the last untraced version. Without the date, every job that copies its plates in would be refused for good. So a copy that lost its dates still passes, and so does any once the group has forgotten that version and the next.

## Test

Each of these failed before the fix, as `share` exited with 0:

- `no_owner_brings_back_a_file_of_a_large_withdrawal_by_hand_or_by_naming_it` in `tests/cli/reverts.rs`.
- `a_device_knows_what_it_withdrew_after_the_group_has_dropped_the_trace`, in the same file.
- `no_copy_brings_back_a_file_that_was_withdrawn_after_the_backup` in `tests/cli/restore/withdrawals.rs`.

The last two cases are `an_unrecorded_file_waits_for_the_owner_that_may_have_withdrawn_it` in `tests/cli/restore/sharing_again.rs`, and `an_old_copy_is_known_by_its_files_outside_the_path_and_a_job_by_its_new_work` in `tests/cli/reverts.rs`.
