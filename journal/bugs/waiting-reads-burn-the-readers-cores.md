# Reads that only waited used up the reader's processors

Area: reading. State: fixed.

## Found by

An independent tester of storms, crowds and recovery.

## How it showed

A file's 12 mirrors lost the grantors for 6 s. The readers went from a quarter of a core to all of it, 32,000 reads waited, and a bystander's reads took up to 1.4 s.

## Cause

Every waiting read searched its whole route by itself, and reviewed it at each word from any peer. Each new mirror's refusal started its wait anew, so the limit on waiting reads hardly applied.

## Fix

Once eight reads of a capability search the same peers because of the grantors, new reads queue behind them (`failover/queue.rs`). They all go on when one of those is served.
After the searchers have run out of peers, a queued read waits 750 ms, and gets what a peer has said since it came. Sixty-four may wait longer, as before.
A read that has queued for 6 s searches for itself, so none is refused for lack of time without having asked.

## Test

`in_an_outage_a_few_reads_search_and_the_rest_queue_for_a_bounded_time` in `crates/client/tests/client/waiting.rs`.
