# A folder of one file undoes a colleague's fix

Area: writes. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

A job delivers a folder that holds one movie, and an artist replaces the movie with a fix. The job's `put --replace` of that folder is run again. It brings back the old movie, with exit 0. The manual says that `--replace` needs `--allow-revert` if a folder would bring back earlier bytes.

## Cause

From reading release 0.8. `is_alone` in `crates/receiver/src/planning.rs` counts changes. It does not know whether a file or a folder was named.

## Fix

None has been tried yet. The rule that a fix must keep:

> Every publisher gets the manual's questions about old copies, from one function.

## Test

`scripts/known-bugs/writes/folder-of-one-file-undoes-a-fix.py` is expected to fail.
