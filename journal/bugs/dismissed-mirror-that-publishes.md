# A dismissed mirror that became the publisher counted only after a restart

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to stores.

## How it showed

`versions` showed no mirror for the versions in its store, and `grant --version` refused them.

## Cause

A dismissed mirror counts again once it has reported on its disk. A publisher reported only from its daily pass.

## Fix

`share` makes that report when it appoints a device that was no mirror. The report covers the newest version too, since a takeover may publish the very files whose stored copy its user has deleted.

## Cost and limits

That one `share` looks at each file of the versions that the device held. If it is killed first, the next pass of `serve` does it.

## Test

`a_dismissed_mirror_that_takes_over_counts_at_once_for_the_versions_that_it_still_has` and `a_dismissed_mirror_that_publishes_the_same_files_does_not_count_for_a_deleted_store` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
