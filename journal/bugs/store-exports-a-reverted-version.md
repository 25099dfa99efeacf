# A store exports the version that was reverted

Area: mirrors. State: open.

## Found by

A [second independent tester of the operator's tools](../testers-after-0-8.md), on release 0.8.

## How it shows

The mirror is an owner too, as in the guide to a lost server, and reverts a bad version. Its store never learns of that, so the store's disk alone exports the bad version, with exit 0.

## Cause

From reading release 0.8. Only `take_as_newest` (`crates/mirror/src/attempt/bring.rs`) calls `Names::add`, and a publisher makes no attempt.

## Fix

None has been tried yet. The rule that a fix must keep:

> A store alone can name every version that it holds.

## Test

`scripts/known-bugs/exports/store-exports-a-reverted-version.py` is expected to fail.
