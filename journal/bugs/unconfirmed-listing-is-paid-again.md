# A listing was paid for again at each attempt while the grantors were away

Area: reading. State: fixed.

## Found by

[A second reading](../absence-second-reading.md) of the grantor's witness, before any release had it.

## How it shows

All grantors were killed while a peer held units. A gateway was asked three times for a range with gaps, and failed each time, as it should. Each failure cost a unit. A tool that polls would so spend the units that could have served its reads.

## Cause

The last page is stored only once it has passed its check, as it may be a liar's. If the check could not be made, the page was dropped.

## Fix

The process keeps such pages in memory, unchecked, and its next attempt asks only for the check. A new process still pays for the last page again.

## Test

`a_listing_that_waits_for_the_grantors_is_paid_for_once` and `a_short_listing_is_not_believed_for_having_waited` in `crates/client/tests/client/listings.rs`.
