# One used-up capability stops the update of another's paths

Area: writes. State: open.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

An artist has two shots, and has used up the reads of one. `get show --delete --path` of the other exits with 5, though that one has thousands left.

## Cause

An update lists the folders above its paths. Each part of a joint handle pays for its own listing of those, and any refusal fails the whole.

## A way to mend it

Only the parts that have some of `--path` could be asked. This was not tried.

## Test

`scripts/known-bugs/writes/used-up-shot-stops-another.py` is expected to fail.
