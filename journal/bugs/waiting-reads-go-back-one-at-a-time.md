# Reads were told "no majority" seconds after it was back

Area: reading. State: fixed.

## Found by

An independent checker, on idle cores: two followers waited 3.1 and 3.4 s after an outage, beside other reads that were served.

## How it showed

Files had been overwritten during the outage, so the publisher answered each read with "replaced" or "not here". The record has one such answer every 100 ms.
Reads whose turn did not come within their 9 s were refused as having no majority, 3 s after it had returned.

## Cause

After a peer says "no majority", one read in 100 ms checks on it for all. The others went back only once it had *served* a read. A peer that has only refusals to give never does.
The same held for a count that ran out as the outage ended.

## Fix

They go back once the peer has decided a read: served it, or refused it for any reason but its own state.

## Cost

The same seed of the checker then passed, with a longest such wait of 814 ms. Its timing differs from run to run. No cost was seen. During an outage a peer still gets one request in 100 ms.

## Test

`reads_that_waited_for_a_majority_all_go_back_to_a_peer_that_then_only_refuses` in `crates/client/tests/client/failover.rs`.
