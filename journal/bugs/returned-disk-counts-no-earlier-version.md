# A mirror whose disk is back does not yet count for its earlier versions

Area: mirrors. State: fixed.

## Found by

`a_version_outlasts_a_start_without_the_disk_during_which_it_is_replaced`, which failed 63 of 80 times on two cores.

## How it showed

A mirror starts without its disk, and a new version is published. The disk comes back, and `share --wait` succeeds. A `grant` of the first version then exits with 6 for a second or more.

## Cause

A start owes a look at every version. The attempt that ran without the disk counted as that look, and marked them all damaged. A wait for a new version is about that version alone, so the others waited for a retry's timer, which backs off to an hour.

## Fix

The look stays owed while the disk is away. The first attempt that has the disk makes it before it reports. Each failing attempt meanwhile asks the ledger one question more.

## Test

That test, in `tests/cli/mirror_upkeep/earlier_versions.rs`. It now passed 32 of 32 times, four at once on two cores.
