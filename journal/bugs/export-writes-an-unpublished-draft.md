# An export writes a draft that was never published

Area: mirrors. State: open.

## Found by

A [second independent tester of the operator's tools](../testers-after-0-8.md), on release 0.8.

## How it shows

A mirror is an owner too. Its `share` of a draft publishes nothing, as its `serve` is off. `mirror export` there then writes the draft as the newest version, and exits with 0.

## Cause

From reading release 0.8. `share` makes its version the library's newest before the commit. `stored_versions` (`crates/mirror/src/names.rs`) goes by that.

## Fix

None has been tried yet. The rule that a fix must keep:

> An export writes only a version that was published, and says which.

## Test

`scripts/known-bugs/exports/export-writes-an-unpublished-draft.py` is expected to fail.
