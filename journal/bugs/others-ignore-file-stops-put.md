# Others ignore file stops put

Area: writes. State: open.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

`put` exits 6 until the receiver's folder has another owner's new `.countdownignore`.

## Cause

The receiver needs the same file in its folder. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/assorted/others-ignore-file-stops-put.py` shows it.
