# Adding beside a hung leader stops reads

Area: grantors. State: open.

## Found by

An independent tester of the core.

## How it showed

The leader's disk hangs, and reads go on. `grantor add`, the first step of replacing it, takes 6 to 27 s, and steady reads are refused. Removing it first refused none, in one run.

## Cause

The leader stays in office, as above. What the change of members waits for on its disk was not traced. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/grantors/adding-beside-a-hung-leader-stops-reads.py` shows it.
