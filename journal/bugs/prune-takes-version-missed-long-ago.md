# `prune` takes the files of a granted version that a mirror missed long ago (open)

## Found by

Two independent testers of the operator's tools.

## How it showed

A mirror was off while a version was granted, a file that it shared with the one before was overwritten, and over 16 more versions came. The mirror had the only copy of that file, under the earlier version, and `prune` deleted it with exit 0. The capability could not read it before the `prune` either.

## Cause

The ledger lets a mirror read only the last 16 versions that it missed, so [the gate](prune-takes-bytes-of-missed-version.md) cannot learn what an older one needs. Nor can it for one that the mirror missed while it was dismissed, or before it became the publisher.

## Fix

None, for lack of time. Deleting nothing while any granted version is unknown was weighed, and not built. The ledger has no number for such a version, so it looks like one from before the appointment, and any old grant would stop every `prune`. The ledger would have to keep the numbers of granted versions.

## Test

`scripts/known-bugs/sharing/prune-takes-version-missed-long-ago.py`, an expected failure.
