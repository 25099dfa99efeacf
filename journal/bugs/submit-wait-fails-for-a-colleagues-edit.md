# `submit --wait` fails for a colleague's later edit

Area: writes. State: open.

## Found by

An independent tester of the fixes to editing, pruning and mirrors, after release 0.8.

## How it shows

Ann submits a file. Bob fetches it, builds on it, and submits with `--wait`, so the mirror has both. Ann's `submit --wait` has nothing to send, but fails with a conflict, and tells her to redo her change.

## Cause

From reading. `await_earlier` (`crates/client/src/put/waiting.rs`) repeats the first file with `Replace::Was`, and passes the conflict on. It came with [the fix of `--wait`](submit-wait-does-not-wait.md).

## Fix

None has been tried yet. The rule that a fix must keep:

> Work that a colleague has replaced needs no wait, and is no conflict.

## Test

`scripts/known-bugs/writes/submit-wait-fails-for-a-colleagues-edit.py` is expected to fail.
