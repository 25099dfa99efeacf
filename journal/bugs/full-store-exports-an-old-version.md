# A store that was full exports an old version

Area: mirrors. State: open.

## Found by

An independent tester of the operator's tools, on release 0.8.

## How it shows

A store that was full for a moment exports an old version as the newest, with a withdrawn file in it. The disk of a mirror's store is full while the owner withdraws one file and renames another. That needs no new bytes, so `share --wait` exits with 0, the mirror is `complete`, and `/health` is 200. But the store did not get the manifest, and does not get it once there is room again. An export from the store's disk then writes the version before, and exits with 0.

## Cause

From reading release 0.8. `Names::add` in `crates/mirror/src/names.rs` only logs a failure. It is not tried again before the next version or `mirror verify`.

## Fix

None has been tried yet. The rule that a fix must keep:

> A mirror is complete only when its store alone can name the version.

## Test

`scripts/known-bugs/exports/full-store-exports-an-old-version.py` is expected to fail.
