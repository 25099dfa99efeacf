# `submit` can never put a file where a folder was

Area: writes. State: open.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

An artist replaces a folder by a file of the same name. `submit --delete` exits with 2, also after she has submitted the deletion by itself.

## Cause

No delivery deletes a folder. So a renamed or deleted folder also stays in the share, empty, and returns to her copy at the next `get`.

## A way to mend it

The receiver could keep replaced files outside a folder that goes, and publish its removal. This was not tried.

## Test

`scripts/known-bugs/writes/submit-cannot-replace-a-folder.py` is expected to fail.
