# A new folder at a copy's path deletes files that it never had

Area: writes. State: open.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

An artist deletes her copy, makes a new folder there for a file of her own, and fetches one plate into it. `submit` tells her to add `--delete`, which deletes the seven plates that this folder never had, with exit 0.

## Cause

A folder that is not empty starts with the record of the last folder at its path, and all of them share one index. For `get` that only means fewer changes. For `submit` each inherited mark is a claim that this folder had the file. So a backup that is moved into the copy's place also undoes, with exit 0, all that the copy had fetched since: it changed one file, brought back one and deleted one.

## A way to mend it

A missing or differing file could count only if a download into this very folder has marked it. This was not tried.

## Test

`scripts/known-bugs/writes/new-folder-submits-anothers-deletions.py` is expected to fail.
