# An older home disowns its store

Area: mirrors. State: open.

## Found by

A [second independent tester of the operator's tools](../testers-after-0-8.md), on release 0.8.

## How it shows

A mirror's home comes back from a backup, and its store's own disk is whole. The publisher is lost. The store has every file and list of the newest and the tagged version, and exports them. But the mirror tells the group that they are gone, and neither can be granted.

## Cause

From reading release 0.8. `record` (`crates/mirror/src/attempt/bring.rs`) asks other peers for a manifest, and never the store's own `Names`. `Failures::note` (`plan.rs`) then reports `Gone`.

## Fix

None has been tried yet. The rule that a fix must keep:

> A mirror calls a version gone only if its store lacks it too.

## Test

`scripts/known-bugs/restores/older-home-disowns-its-store.py` is expected to fail.
