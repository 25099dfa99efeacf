# Get watch outlasts a restore

Area: get. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

After step 4 of a restore, `get --watch` waits for the lost group without end, and a gateway still serves its cache. docs/backups.md: "Running servers and watches then exit with 6".

## Cause

Only `serve`, `relay`, `portal` and `share --watch` watch `group.json`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/operator/get-watch-outlasts-a-restore.py` shows it.
