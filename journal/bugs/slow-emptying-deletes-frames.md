# Slow emptying deletes frames

Area: publishing. State: open.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

Under a watch, an emptying that stalls for 5 s deletes the first frames from the share.

## Cause

The same, and a wait of 5 s. This comes from reading the code.

## Fix

None yet. [The rule for emptied folders](../emptied-by-facts.md) says why it leaves this case.

## Test

`scripts/known-bugs/assorted/slow-emptying-deletes-frames.py` shows it.
