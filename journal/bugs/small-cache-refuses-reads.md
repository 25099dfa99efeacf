# A busy mirror with a very small cache refused reads

Area: on-demand. State: fixed.

## Found by

[The seventh audit](../seventh-audit.md).

## How it showed

Once in 118,000 reads, with no known cause. Overlapping reads of 1 MiB at a cache of 1 MiB then showed it in 233 of 600.

## Cause

A read fetches only the pieces that the cache lacks. Other reads pushed out the rest before it had its unit again, and it was refused after three such rounds.
The audit's other guess was wrong: the grantors give a mirror the routes of a revoked capability too.

## Fix

The third round fetches the whole reply, and the read holds that itself. None of the 600 is refused.

## Test

`a_busy_mirror_whose_cache_is_smaller_than_a_read_refuses_none` in `tests/cli/on_demand/stalls.rs`.
