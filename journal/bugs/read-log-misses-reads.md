# Files reached a reader and were in no line of the read log

Area: serving. State: fixed.

## Found by

An independent tester of serving, apart from the one who found [the same gap](read-log-gap.md).

## How it showed

A reader at 2 Mbit/s was killed during a `get` of small files. `show` counted 12 reads, and the log had 1.

## Cause

A session told its source of a batch of replies only after the whole batch had been flushed. When the connection broke first, the session spent their units as it was dropped, and told nobody. Replies early in the batch had arrived whole.

## Fix

`Session::settle` is the only place that spends a unit, and it now tells the source. A reply that was cut short is logged too, as it is charged.

## Test

`the_read_log_has_the_replies_that_were_leaving_when_their_reader_died` in `tests/cli/fairness.rs` kills four downloads, and compares the log with the count that the grantors have. Without the fix it logged 231 of 245 reads.
