# A mirror's hung store is not reported, and stops its other copies

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools. The second half came from reading.

## How it shows

The disk of a store stops answering. The mirror copies nothing, and after 75 s `/health` is still 200. If 17 of one owner's stores hang, its shares on a sound disk are not copied either.

## Cause

Only readers' reads were timed. An attempt that hung kept its owner's turn, and its place among the checks of a start. It could also hang on one of the runtime's workers, or under the lock on all records.

## Fix

While a copy or a delivery's step lasts, its disk is probed each second. An unanswered probe counts as a read that waits, for `/health`, the metric and `status`. The attempt then gives its turns to others. See [the rule for waits](../waits-that-hold-up-one-share.md).

## Test

`hung_stores_are_reported_and_stop_no_copy_of_their_owners_other_share` in `tests/cli/hung_shares.rs`.
