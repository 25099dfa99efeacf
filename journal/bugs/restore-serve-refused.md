# After a restore, a change of owners kept the former owner's `serve` from starting

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The administrator repeated a change of owners that the backup lacked. The former owner's `serve` then exited 4 at each start, and so did `share` of its other shares.

## Cause

The ledger still named the device as the one to confirm the share. Its publication was refused, and the refusal ended the review of all shares.

## Fix

A refused confirmation is logged, and stops nothing else. The refusal of a grant still advises restarting that device's `serve`, beside the `share` that does help.

## Test

`tests/cli/restore/later_work.rs`, `serve_revives_no_ended_share_and_is_not_stopped_by_one_that_it_has_lost`.
