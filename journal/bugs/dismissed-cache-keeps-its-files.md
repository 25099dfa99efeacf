# Dismissed cache keeps its files

Area: mirrors. State: open.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

After `revoke --holder --wait`, a running on-demand mirror keeps its cache. One run took 97 s to delete it. `mirror deny` and the owner's removal leave it too.

## Cause

Only `mirror remove` prompts the mirror. Otherwise it waits for `ROUND`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/mirrors/dismissed-cache-keeps-its-files.py` shows it.
