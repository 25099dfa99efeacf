# Paused replies took memory that the cache did not count

Area: gateway. State: fixed.

## Found by

A search for faults on slow links and small machines.

## How it showed

A gateway with `--cache-mib 32` and 400 paused readers took 557 to 649 MiB.

## Cause

A chunk in a reply kept its whole block alive after the cache had dropped it. Blocks on their way were not counted either.

## Fix

Fetches and replies borrow their room from the cache. That left a peak of 137 MiB. [The rest](../one-allowance-for-a-device.md#where-a-gateways-memory-went) was the heap and the connections.

## Test

`small_machines::paused_replies_stay_within_the_gateways_cache_and_hold_up_nobody` in `tests/cli`. It allows the cache and 32 KiB a reply, and has a twin with no disk cache.
