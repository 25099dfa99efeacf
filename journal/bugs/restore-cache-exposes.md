# After a restore, an on-demand mirror gave a lost share's bytes to whoever took its number

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A member that had been granted one file published the lost share's root under the reused number, appointed the peer that had cached it, and read a file that it was never granted.

## Cause

The cache files pieces by the share's number, and a restored group gives the numbers of lost shares out again.

## Fix

The home notes the group that its cache was filled for, and the cache is emptied for any other ([the rule](../restores.md)). A cache from an earlier release has no note. It keeps only the shares that are older than format 6, which a number that is given out again never is.

The cost: after a restore, on-demand mirrors start cold.

## Test

`tests/cli/restore/identity.rs`, `a_cache_does_not_serve_a_lost_shares_bytes_to_the_share_that_gets_its_number` and `nor_does_a_cache_that_an_earlier_release_filled`.

## Tried and dropped

Filing pieces under a number made from the share's origin. The stored number has 32 bits, so two shares could still meet, and a longer one would have made every cache start again at the upgrade.
