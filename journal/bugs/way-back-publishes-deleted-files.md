# Going back to release 0.7 publishes deleted files

Area: restore. State: open.

## Found by

An independent tester of the operator's tools, on release 0.8.

## How it shows

Going back to release 0.7 by the changelog publishes every file that a delivery has replaced or deleted. After the upgrade, an artist withdraws a confidential file with `submit --delete`. Release 0.8 keeps it in the receiver's folder as `.countdown-replaced-NAME-...`. The operator goes back to 0.7 by the changelog's steps, which delete only `.countdown`. Release 0.7 does not know those names. Its first `share` publishes them with exit 0, and any reader of the folder gets the withdrawn file.

## Cause

From reading release 0.8. The changelog's steps delete only `.countdown`. Release 0.7 takes `.countdown-replaced-*` for ordinary files.

## Fix

None has been tried yet. The rule that a fix must keep:

> Each guide works word for word, also with artists and a receiver.

## Test

`scripts/known-bugs/restores/way-back-publishes-deleted-files.py` is expected to fail. It needs a build of release 0.7, so CI does not play it.
