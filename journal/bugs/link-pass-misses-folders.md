# Link pass misses folders

Area: counts. State: open.

## Found by

An independent tester of teams and links.

## How it showed

`--passes 1` runs out in the guide's `wget` at 468 of 500 folders.

## Cause

The same. `wget` also pays for each folder's `?b3sums`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/link-pass-misses-folders.py` shows it.
