# A folder that has left the share keeps its name taken at the receiver

Area: writes. State: open.

## Found by

[Random histories](../exact-bases.md#what-random-histories-found), in one seed of 56.

## How it showed

A `revert` or a second owner deletes a folder. An artist makes an empty folder or a file of that name, and `submit` exits with 2 until `get --delete --replace` has updated the receiver's folder. Nothing is lost.

## Cause

[A delivery catches the folder up](../folders-in-a-delivery.md#a-folder-that-is-behind) only where that has a file or nothing.

## A way to mend it

The receiver could delete the old folder's files with the delivery, if each is as its record has it. This was not tried.

## Test

`scripts/known-bugs/writes/folder-that-is-behind-keeps-a-name.py` is expected to fail.
