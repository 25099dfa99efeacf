# A withdrawn file of which the group has no trace returns

Area: publishing. State: open.

## How it showed

The trace is missing if release 0.5 withdrew the file, if it fell beyond the group's bounds, or if the group was restored from an earlier backup.
[Most old copies are refused](../emptied-folders-and-old-copies.md#old-copies) in the first two cases. These three were published, with exit code 0:

- The file was copied by hand into a folder that has a record.
- An old copy was shared with `--path secret`, where all of `secret` had been withdrawn.
- After a restore, a copy with no record was shared whole.

## Fix

[A device keeps the traces of all that it withdraws](../keeping-withdrawals.md), and gives the group those that it lacks. [Mirrors and other owners copy them](../withdrawals-go-with-versions.md) with each version. That entry has the two cases that remain as limits.

## Test

Each of these failed before the fix, as `share` exited with 0:

- `no_owner_brings_back_a_file_of_a_large_withdrawal_by_hand_or_by_naming_it` in `tests/cli/reverts.rs`.
- `a_device_knows_what_it_withdrew_after_the_group_has_dropped_the_trace`, in the same file.
- `no_copy_brings_back_a_file_that_was_withdrawn_after_the_backup` in `tests/cli/restore/withdrawals.rs`.

`scripts/known-bugs/assorted/withdrawn-after-backup-returns.py` shows it.

`scripts/known-bugs/assorted/withdrawn-under-0.5-returns.py` shows it.
