# A wait on a new id misses the window of the old one

Area: access. State: fixed.

## Found by

Independent testers of the core, and of a record of requests.

## How it showed

A capability or link was renewed while its peer was cut off. `revoke NEW --wait` exited with 0 and said that nothing was outstanding. The job then read 48 more blocks, and the link served about 45 downloads.

## Cause

A chain of renewals was followed only onward. That was deliberate, and a test asserted it: the stuck window was not to hold up a later wait. But the holder is the same, and a link even has the same URL.

## Fix

Any id stands for [its whole chain](../reach-of-an-ending.md). A member's leaf also stands for those that it drew before its team's grant was renewed.

## Test

The ledger's `endings/random_waits.rs`. The assertion in `endings/renewals.rs` is reversed.
