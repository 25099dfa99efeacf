# After a power cut, `make` misses a change

Area: mount. State: open.

## Found by

An independent tester of the clients and connectors, on release 0.8.

## How it shows

A node builds with `make` from a mount, onto another disk, and unmounts. Then its home's disk loses power. The owner had changed the source before that build, and publishes it afterwards. The mount's record was never synced, so the next mount shows the owner's time. `make` keeps the output of the old bytes.

## Cause

From reading release 0.8. `crates/mount/src/history/log.rs` never syncs a log, even at `History::finish`, and nothing shows that one was lost.

## Fix

None has been tried yet. The rule that a fix must keep:

> If the dates were lost, every file is new.

## Test

`scripts/known-bugs/readers/power-cut-makes-make-miss-a-change.py` is expected to fail.
