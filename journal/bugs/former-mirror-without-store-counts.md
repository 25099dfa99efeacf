# A former mirror still counted when its store was gone

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to stores.

## How it showed

A mirror became the publisher. Its `HOME/mirrors/SHARE` was deleted, or its disk was away. `grant --version 1` succeeded, and reads exited 6.

## Cause

Its check went through the folders in `HOME/mirrors`, so it never came to a share that had none.

## Fix

It goes through the shares that the ledger says it publishes.

## Cost and limits

At each start and once a day, a peer lists the shares that it can see and asks about each that it publishes. A store that goes while `serve` runs is noticed at the next such pass, or by `mirror verify`.

## Test

`a_mirror_that_has_become_the_publisher_stops_counting_while_it_has_no_store` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
