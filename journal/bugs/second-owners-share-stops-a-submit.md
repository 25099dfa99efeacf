# After a second owner's `share`, no artist can change those files

Area: writes. State: open.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

A second owner shares a change of a plate. An artist fetches it, edits it, and submits. That exits with 2 until someone updates the receiver's folder by hand.

## Cause

Only a delivery changes the receiver's folder, and a delivery needs that folder to have the file that it replaces.

## A way to mend it

The receiver could go by the share's file, where its own is just as it last published it. This was not tried.

## Test

`scripts/known-bugs/writes/second-owners-share-stops-a-submit.py` is expected to fail.
