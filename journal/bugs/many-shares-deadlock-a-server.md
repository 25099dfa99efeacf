# A mirror or a receiver with many busy shares deadlocks

Area: serving. State: fixed.

## Found by

An independent tester of limits.

## How it shows

A mirror was off while 700 owners published. It then copied and served nothing, also after a restart. A server that got deliveries for 500 shares at once hung likewise.

## Cause

`ShareRecords::lock` waited for one lock of the whole home on a thread of the runtime's pool, which had 512. The lock's holder needed another of them. Each publication of deliveries held a second one, and waited on it for the first kind.

Under that lock, each call also read every share's record. That is 25 million reads for a start with 5,000 shares.

## Fix

By [the rule for waits](../waits-that-hold-up-one-share.md), locks and publications wait on threads of their own. A record has its own lock, and shares the home's, which only a review holds alone. A process reads all records once for each group, and after that only the one that it changes.

## Test

`many_records_are_made_at_once_with_one_thread_in_the_pool` in `tests/cli/hung_shares.rs`, and the tests in `crates/host/src/blocking.rs`.
