# Two resumed downloads one row

Area: people. State: open.

## Found by

An independent tester of teams and links.

## How it showed

Two viewers resume at the same time, and get one row. The spare half counts toward a later one.

## Cause

`Sums::end` keeps a set of ranges, and empties it. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/two-resumed-downloads-one-row.py` shows it.
