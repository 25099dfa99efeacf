# `status` shows two leaders after a leader's disk hangs

Area: grantors. State: open.

## Found by

An independent tester of the fixes to restores and grantors.

## How it showed

The leader's disk hangs, and it hands over. `status` then shows both it and its successor as `leader` until the disk wakes. Reads and commands go on.

In release 0.6 too: no.

## Cause

docs/grantors.md: such a leader gives up the lead. Not traced; probably its Raft state changes only once the new vote is stored. 5 of 5. New: 24d3a2c0 does not hand over, so the script's set-up fails there and in 0.6.

## Fix

None has been tried.

## Test

`scripts/known-bugs/grantors/status-shows-two-leaders.py` is expected to fail.
