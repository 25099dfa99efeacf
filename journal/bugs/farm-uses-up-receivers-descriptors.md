# Farm uses up receivers descriptors

Area: writes. State: open.

## Found by

An independent tester of heavy loads.

## How it showed

300 jobs each put 100 small frames. The receiver may open 4,096 files. 269 exit 6, with `Too many open files` in its log. With a limit of 20,000, 900 jobs took 15,062 and passed. The systemd unit allows 65,536. The manual names no such limit.

## Cause

`receiver/src/session.rs`: `LANDING` and `PARTIAL_FILES` allow 48 open files for each connection, and nothing bounds their sum. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/stress/farm-uses-up-receivers-descriptors.py` shows it.
