# The read log lacked the replies of a connection that broke

Area: serving. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A reader on a slow link was killed during `get`. About 150 reads were served and 115 logged, and files that the reader had whole were in no line.

## Cause

A session told its source of a batch of replies only after the whole batch had been flushed. When the connection broke first, the session spent their units as it was dropped, and told nobody. Replies early in the batch had arrived whole.

## Fix

`Session::settle` is the only place that spends a unit, and it now tells the source. A reply that was cut short is logged too, as it is charged.

## Test

`the_read_log_has_the_replies_that_were_leaving_when_their_reader_died` in `tests/cli/fairness.rs` kills four downloads, and compares the log with the count that the grantors have. Without the fix it logged 231 of 245 reads.
