# Python denies a range of frames that was widened

Area: python. State: fixed.

## Found by

An independent tester of the fixes to reading, after release 0.8.

## How it shows

A Python program reads frames 1-3 by a share's name. Its device is then granted frames 4-6 too. Nothing is revoked or used up, so the program is still to list the shot and the share.

## Cause

From reading. `View.__init__` (`python/src/countdown/_view.py`) compares sequences by their text. The joint scope merges ranges, so `@1-3` is lost once it is `@1-6`. It came with [the fix for reading by name](python-forgets-what-a-name-stood-for.md).

## Fix

An earlier range is lost only if no present range of its sequence has all its frames.

## Test

In `python/tests/test_names.py`: `test_more_frames_of_a_granted_sequence_deny_nothing`. It was seen to fail without the fix.
