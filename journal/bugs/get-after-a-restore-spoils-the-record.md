# After a restore, one `get --path` spoils a folder's record

Area: restore. State: open.

## Found by

An independent tester of the operator's tools, on release 0.8.

## How it shows

After a restore, one `get --path` makes a second owner's folder conflict wherever it is only behind. The group is restored, and the first owner shares. The second owner catches up on its own shot with `get --delete --path`, edits it, and shares. `share` publishes nothing, and says that the folder "would undo changes" to files that it never touched. It offers `--allow-revert`, which would undo those changes. The manual says that the other folders are then only behind.

## Cause

From reading release 0.8. `leave_other_groups` in `crates/publishing/src/base/record/fetched.rs` moves the record to the new group. Only `share` knows that the old group is an ancestor, so all other rows become unsure.

## Fix

None has been tried yet. The rule that a fix must keep:

> A folder that was only behind before a restore is only behind after it.

## Test

`scripts/known-bugs/restores/get-after-a-restore-spoils-the-record.py` is expected to fail.
