# Revocations by path stall a mirror

Area: mirrors. State: open.

## Found by

A [second independent tester of the core](../testers-after-0-8.md), on release 0.8.

## How it shows

`revoke --share --path` of one shot ends a mirror's copy of all the others, and the mirror backs off. A script revokes another shot twice a second while a mirror is added. The mirror's grant to itself covers the whole share, so each revocation ends it. The mirror is not dismissed, and only grants itself another.

## Cause

From reading release 0.8. `revoke_share` (`crates/client/src/oversight.rs`) ends the mirror's grant to itself. The mirror takes that for a failure, and backs off (`crates/mirror/src/tended.rs`).

## Fix

None has been tried yet. The rule that a fix must keep:

> A mirror whose own grant is ended asks again at once.

## Test

`scripts/known-bugs/mirrors/path-revocations-stall-a-mirror.py` is expected to fail. It depends on timing, so a pass does not fail CI.
