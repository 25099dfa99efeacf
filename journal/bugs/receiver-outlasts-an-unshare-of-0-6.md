# A receiver outlasts an `unshare` by release 0.6

Area: writes. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

A share that had a receiver is unshared under release 0.6, and after the upgrade its name is shared again from another folder. `put` exits with 0, but its files go into the old folder and are served from there. Another owner's `receive` exits with 4.

docs/pruning.md says that `unshare` ends receivers. In release 0.6 too: yes.

## Cause

`Ledger::unshare` ends receivers only in entries of format 8. Neither `enter_format8` nor the next `share` ends those of a share that has already ended. 3 of 3.

## Fix

None yet. `enter_format8` could end them.

## Test

`scripts/known-bugs/operator/receiver-outlasts-an-unshare-of-0-6.py` is expected to fail. It is skipped unless `OLD_PROGRAM` names release 0.6.
