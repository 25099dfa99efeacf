# A watch that started during an outage exited 6

## Found by

An independent tester of a studio's week.

## How it showed

A laptop started its watch before it had a network. A file that was saved later never arrived.

## Cause

The first version was made before the loop that retries.

## Fix

`share --watch` makes its first version in that loop. Its options count until that version is published.

## Test

`watching::a_watch_that_starts_in_an_outage_waits` in `tests/cli`.
