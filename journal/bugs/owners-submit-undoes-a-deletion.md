# An owner's `submit` brings back a file that its `share` had published

Area: writes. State: open.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

A second owner adds a file to its copy, and shares it. An artist deletes the file. The owner's next `submit` brings it back, with exit 0.

## Cause

`share` keeps what it published in the folder's `.countdown`, and `submit` reads only the record of `get`. There the name is new.

## A way to mend it

`submit` could consult the folder's own record too, where it has one. This was not tried.

## Test

`scripts/known-bugs/writes/owners-submit-undoes-a-deletion.py` is expected to fail.
