# A used-up grant blocks `log` and `diff`

Area: command. State: open.

## Found by

An independent tester of the fixes to reading, after release 0.8.

## How it shows

A device has two following grants of the same paths, and one is used up. The other is to take over for `log` and `diff` by name, as it does for `ls`.

## Cause

From reading. `crates/history/src/asking.rs` asks under every grant, and fails at the first refusal.

## Fix

None has been tried yet. The rule that a fix must keep:

> A grant that has units takes over from one that is used up.

## Test

`scripts/known-bugs/history/used-up-grant-blocks-log-and-diff.py` is expected to fail.
