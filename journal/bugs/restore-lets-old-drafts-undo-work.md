# After a restore, old drafts undo the work since the backup

Area: restore. State: open.

## Found by

An independent tester of the operator's tools, on release 0.8.

## How it shows

After a restore, an old draft replaces any edit that was made since the backup, with no question. After the backup, Ann submits fixes of two files, and Bob and a second owner fetch them. The group is restored by the manual, with every device serving, and takes her version up. Bob and the owner then each copy an old draft over one of the files. `submit` and `share` both exit with 0, and undo her fixes. They should ask for `--allow-revert`, "as if there had been no restore".

## Cause

From reading release 0.8. `take_up` brings no traces of replaced files. `Withdrawals` in `crates/publisher/src/withdrawals.rs` asks the peers only about additions. `replaced_list` is named after the group, so the home's own list is not found.

## Fix

None has been tried yet. The rule that a fix must keep:

> After a restore, a trace that the group no longer has is unknown, and never "no".

## Test

`scripts/known-bugs/restores/restore-lets-old-drafts-undo-work.py` is expected to fail.
