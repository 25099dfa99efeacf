# `mirror verify` left a granted version in a working folder

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

An owner had become a mirror, and served a granted version from its working folder. It had published that before its last one, or had copied it late under release 0.4. `mirror verify` exited 0, the folder was deleted as the changelog allows, and the version could not be read.

## Cause

A mirror stored only the versions for which the ledger counts it.

## Fix

A verification also brings into the store what the device has of each other version that a holder's capability names. It fetches nothing for those.

## Later

If the store had no room, only the mirror's log said so. The mirror now [takes up every granted version](../wanted-versions.md) as it copies, and reports one that it has no room for. `mirror verify` then fails.

## Test

`a_verification_stores_a_granted_version_that_a_former_publisher_serves_in_place` in `tests/cli/mirror_upkeep/earlier_versions.rs`. `a_verification_fails_while_there_is_no_room_for_a_granted_version_that_is_served_in_place` in `granted_versions.rs` beside it.
