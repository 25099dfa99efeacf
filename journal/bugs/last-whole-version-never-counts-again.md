# The last whole version never counted again

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The publisher was lost before the mirror had the newest version. The mirror then started once without its disk. Version 1 was whole, but no restart or `mirror verify` let it be granted again.

## Cause

Earlier versions were read and repaired only after the newest had been copied.

## Fix

They are also read and repaired while that fails: at a start, on a request, after damage, and by the [timer for absent sources](missed-version-not-retried.md). Not at each of the attempts that come every minute, as that could read for hours each time.

## Cost and limits

A disk that was away for long counts again up to an hour after its return, unless `serve` restarts or `mirror verify` is run.

## Test

`the_last_whole_version_is_checked_and_repaired_though_the_newest_can_never_be_had` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
