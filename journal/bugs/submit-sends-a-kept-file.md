# `submit` publishes the old file that `get` kept

Area: writes. State: open.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

An artist's program saves a plate unchanged, by a rename. A colleague changes that plate, so her `get --delete` keeps hers as `1.kept-1`. Her next `submit` adds that stale file to the share, with exit 0.

## Cause

A kept file gets a name that is never published only in a folder with a `.countdown`. An artist's copy has none.

## A way to mend it

Under an edit capability `get` could use `.countdown-kept-N.NAME` too, which `submit` passes over. This was not tried.

## Test

`scripts/known-bugs/writes/submit-sends-a-kept-file.py` is expected to fail.
