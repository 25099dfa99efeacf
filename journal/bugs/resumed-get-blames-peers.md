# A download that was suspended blamed its peers

Area: get. State: fixed.

## Found by

An independent tester of size and time.

## How it showed

Sixteen downloads were stopped for 15 s, as by Ctrl-Z. Two exited 6 as they woke, with "no serving peer is reachable". Both peers were up.

## Cause

A read gave its verdict once its time had run out, even if it had not run meanwhile. A question for routes did the same, and so did any call to the grantors.

## Fix

Whatever wakes over a second later than it could have while running gets time again: a read or its question for routes 5 s, once, and a call what it lost. See [the rule](../evidence-for-a-refusal.md).

## Test

`a_read_whose_process_was_stopped_asks_again_before_it_blames_a_peer` in `crates/client/tests/client/waiting.rs`, and `a_call_does_not_count_the_time_in_which_its_process_was_stopped` in `crates/link/tests/stories.rs`.
