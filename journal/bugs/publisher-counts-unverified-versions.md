# A mirror that had become the publisher counted for versions that nothing checked

Area: mirrors. State: fixed.

## Found by

A developer, while mending the checks of earlier versions.

## How it showed

A file of an earlier version rotted on such a device. `mirror verify` exited 0, and the version could still be granted.

## Cause

All checks hung on an appointment, and a publisher has none.

## Fix

A publisher may read and correct its claims. It looks for their files when `serve` starts, hashes them in the daily pass, and does so at once for `mirror verify`.

## Limits

It repairs nothing, as it has no capability to fetch. The version stops counting there until its bytes are back or the device is a mirror again. `mirror verify` passes over a publisher that is not serving.

## Test

`a_mirror_that_has_become_the_publisher_counts_only_for_the_versions_that_are_whole` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
