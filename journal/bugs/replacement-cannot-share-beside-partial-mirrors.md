# Replacement cannot share beside partial mirrors

Area: mirrors. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

Serving mirrors hold the share between them. The last command of docs/guides/server-is-lost.md exits 6, even in a full and current copy. It advises the options that replace everything.

## Cause

`newest::list` needs one grant of all paths, though each mirror has the whole list. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/operator/replacement-cannot-share-beside-partial-mirrors.py` shows it.
