# A private job delivers the half frame of a killed helper

Area: writes. State: open.

## Found by

An independent tester of [private views](../a-private-view.md).

## How it showed

Under `run --private --output`, a `--helper` had a frame open after the command had ended, and was killed. In 5 of 25 such jobs, half of the frame was delivered, with exit 0. Without `--private` none of 24 was.

## Cause

A dying process closes its files before its parent can see that it has ended. A look in between finds no open file and no failed process. That moment is short, but the last process of a private view also takes the overlay down in it.

## Fix

None.

## Test

`scripts/known-bugs/writes/killed-helper-delivers-half.py` is expected to fail.
