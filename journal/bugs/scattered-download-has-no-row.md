# Scattered download has no row

Area: people. State: open.

## Found by

An independent tester of teams and links.

## How it showed

A file that is fetched whole in 1,280 shuffled ranges gets no row.

## Cause

`Ranges::add` forgets all but 256. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/scattered-download-has-no-row.py` shows it.
