# The first `mirror verify` after an upgrade failed, though every mirror was whole

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to stores, in a random history.

## How it showed

It said that no peer could repair a version that two mirrors held. That history showed it three times of three.

## Cause

The publisher had been a mirror for a while. Release 0.4 counted its working folder as a copy of that version, and the folder had since been edited. The command took the end of that count for a failed repair.

## Fix

A version that only the publisher has lost is named, and fails the command only if no other copy is left.

## Test

`a_verification_passes_if_only_the_publisher_lacks_a_version_that_a_mirror_holds` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
