# Served figures lag

Area: access. State: open.

## Found by

An independent tester of counts and revocation.

## How it showed

At 2 reads a second, `show` leaves out reads for 6 s. `usage` and `audit` have the same figures.

## Cause

`budget/src/line.rs`, `urgency`: a line with no reserve reports only after 12 reads or a pause. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/served-figures-lag.py` shows it.
