# The upgrade traces only the withdrawals of the last versions

Area: publishing. State: fixed.

## Found by

An independent tester of the operator's tools, in release 0.6.

## How it shows

Release 0.5 withdraws a shot, and 20 versions follow. After the upgrade, `share --path` of an old copy brings it back.

## Cause

Only the versions that the group still lists were searched.

## Fix

Every version that the library serves is searched, unless the share was unshared or restored.

## Test

In `tests/cli`: `withdrawn_files::it_stays_out_if_an_earlier_release_withdrew_it_many_versions_ago`.
