# `submit` publishes a copy of a deleted file

Area: writes. State: open.

## Found by

An independent tester of editing, on release 0.8.

## How it shows

The owner deletes a bid that got into a shot. An artist's copy is from before that. She starts a new shot with `cp -r sh010 sh011`, and runs `submit`. It publishes the deleted bid in the new shot, and exits with 0. What may come from an old copy is to need `--allow-revert`.

## Cause

From reading release 0.8. `replaced` in `crates/publisher/src/changes.rs` goes by path and bytes. The hold that `share` has for a copy of a deleted file is missing for deliveries.

## Fix

None has been tried yet. The rule that a fix must keep:

> Every publisher gets the manual's questions about old copies, from one function.

## Test

`scripts/known-bugs/writes/submit-brings-back-a-copied-file.py` is expected to fail.
