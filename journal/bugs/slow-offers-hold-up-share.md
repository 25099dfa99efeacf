# One owner's slow offers held up every other owner's `share`

Area: mirrors. State: fixed.

## Found by

An independent tester of the core.

## How it showed

While one owner on a thin link published eight shares, another's `share` exited 6.

## Cause

A peer answered eight requests at once, whoever sent them. That bound was meant for its questions to the grantors.

## Fix

It now bounds only those. The work goes by the turns that copies have: one for each device, and 16 that all share. A request that waits for its turn is told so.

## Cost and limits

A peer may hold a manifest in memory for each device that offers one, and 16 more. It refuses a device's 65th open request.

## Test

`slow_offers_of_one_owner_hold_up_no_other_owners` in `tests/cli/mirror_upkeep/thin_links.rs`.
