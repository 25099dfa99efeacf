# After a restore, a touched file makes its version seem lost (open)

## Found by

An independent tester of the fixes to stores.

## How it shows

A restored share has two owners and no mirror. One file of the publisher's folder is touched. `grant --version 1` says that no peer holds that version, though it could be read. Sharing the folder again ends that.

## Cause

It came with the [refusal of a pruned version](restore-grants-pruned-newest.md). `require_not_lost` asks the question that a deletion asks, to which a touched file is no copy.

## Why it is open

No time: it needs a new question between peers. The refusal stays, because it is cheaper than a grant that cannot be read.

## Test

`scripts/known-bugs/core/restore-refuses-touched-version.py`, an expected failure.
