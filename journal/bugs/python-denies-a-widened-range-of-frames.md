# Python denies a range of frames that was widened

Area: python. State: open.

## Found by

An independent tester of the fixes to reading, after release 0.8.

## How it shows

A Python program reads frames 1-3 by a share's name. Its device is then granted frames 4-6 too. Nothing is revoked or used up, so the program is still to list the shot and the share.

## Cause

From reading. `View.__init__` (`python/src/countdown/_view.py`) compares sequences by their text. The joint scope merges ranges, so `@1-3` is lost once it is `@1-6`. It came with [the fix for reading by name](python-forgets-what-a-name-stood-for.md).

## Fix

None has been tried yet. The rule that a fix must keep:

> A path counts as lost only if no live grant covers it.

## Test

`scripts/known-bugs/readers/python-denies-a-widened-range-of-frames.py` is expected to fail.
