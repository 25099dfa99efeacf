# `submit` undoes a colleague's `chmod`

Area: writes. State: open.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

One artist makes a script executable, and submits that. Another edits it in an older copy. His `submit` exits with 0, and the script is no longer executable.

## Cause

A change expects only the hash of the earlier file, and carries the executable bit of the writer's own.

## A way to mend it

A change could also state the bit that its copy last had. This was not tried.

## Test

`scripts/known-bugs/writes/submit-undoes-a-chmod.py` is expected to fail.
