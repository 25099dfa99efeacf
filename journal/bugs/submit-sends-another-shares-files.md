# `submit --under` publishes the files of another share

Area: writes. State: open.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

An artist has fetched two shares into one folder. `submit` asks her to name one with `--under`, and then publishes the other's file in it, with exit 0. All readers of that shot now have it.

## Cause

Only the named share's record is read, so the other's files count as new. The files of a second copy inside the first do so too.

## A way to mend it

`Record::of_other_shares` has those marks, so `submit` could leave the files out, and say so. This was not tried.

## Test

`scripts/known-bugs/writes/submit-sends-another-shares-files.py` is expected to fail.
