# Hung leader stops the group later

Area: grantors. State: open.

## Found by

An independent tester of the core.

## How it showed

The leader's disk hangs, and `status` says so. It stays in office. After 16 MiB more of log nothing commits until an election, and steady reads are refused.

## Cause

`storage/src/store.rs`, `room`, blocks the leader's append. `detector.rs` gives the lead up only after 5 s with no commit, though the hang was known long before. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/grantors/hung-leader-stops-the-group-later.py` shows it.
