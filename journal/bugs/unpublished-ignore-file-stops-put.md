# An ignore file that no version holds stops `put`

Area: writes. State: open.

## Found by

A reading of the code, when [a published ignore file](others-ignore-file-stops-put.md) was mended.

## How it showed

Another owner puts a `.countdownignore` in force that lists itself. `put` exits 6 until that file is copied into the receiver's folder.

## Cause

The grantors have only its hash, and the receiver must not take a name that it may exclude.

## Fix

Fetching the text from the newest version was the attempt, and mends all other cases. Owners would have to send each other a text that its author has chosen not to share, by a new request. That was not built.

## Test

`scripts/known-bugs/writes/unpublished-ignore-file-stops-put.py` is expected to fail.
