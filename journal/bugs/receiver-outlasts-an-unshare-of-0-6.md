# A receiver outlasts an `unshare` by release 0.6

Area: writes. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A share that had a receiver is unshared under release 0.6, and after the upgrade its name is shared again from another folder. `put` exits with 0, but its files go into the old folder and are served from there. Another owner's `receive` exits with 4.

docs/pruning.md says that `unshare` ends receivers. In release 0.6 too: yes.

## Cause

`Ledger::unshare` ends receivers only in entries of format 8. Neither `enter_format8` nor the next `share` ends those of a share that has already ended. 3 of 3.

## Fix

The publication that resumes an ended share ends any receiver that is left. An entry of format 7 ends none, as before. So a name that release 0.6 has already shared again keeps its receiver.

## Test

`a_receiver_that_outlasted_an_unshare_by_release_0_6_ends_when_the_name_is_shared_again` in the ledger's `endings/upgraded.rs`. The tester's script passed with release 0.6 itself.
