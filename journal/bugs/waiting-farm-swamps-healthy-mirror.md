# Waiting farm swamps healthy mirror

Area: mirrors. State: open.

## Found by

An independent tester of heavy loads.

## How it showed

One of two mirrors is off. 200 jobs each `put --wait` one frame into 50,000. The healthy mirror takes 52 s of processor time, and grows from 118 to 865 MiB. With 500 jobs and 150,000 files it takes 208 s and 1.3 GiB. "The work of each request is bounded" (docs/limits.md).

## Cause

`receiver/src/inbox.rs`, `await_mirrors`: when the common wait fails, all writers ask at once. `mirror/src/upkeep.rs`, `has_files`, loads a manifest of the whole grant for each, with no bound. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/stress/waiting-farm-swamps-healthy-mirror.py` shows it.
