# A former publisher never stored its own version

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Another owner published twice in a row. The first owner's device reported its copy complete, but had its own version only in the working folder. When that was updated, a pinned capability gave exit 7, and no copy was left.

## Cause

Storing it is a repair of an earlier version. Only the attempt that had checked those repaired them, and not if it failed or a new version came meanwhile.

## Fix

A repair stays due until it has run, and makes way for no new version.

## Cost and limits

A long repair delays new versions on that mirror. It still waits until the mirror has completed a newest version.

## Test

`a_former_publisher_stores_its_own_version_though_its_first_copy_is_not_completed` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
