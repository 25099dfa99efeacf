# A watch that started during an outage exited 6

Area: watching. State: fixed.

## Found by

An independent tester of a studio's week.

## How it showed

A laptop started its watch before it had a network. A file that was saved later never arrived.

## Cause

The first version was made before the loop that retries.

## Fix

`share --watch` makes its first version in that loop. Its options count until that version is published.

`get --watch` had the same fault, and now tries its start again too. Only a denial, bad input or a mistyped path ends it.

## Test

`watching::a_watch_that_starts_in_an_outage_waits` and its namesake in `copies::trouble`, in `tests/cli`.
