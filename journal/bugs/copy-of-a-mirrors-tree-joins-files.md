# `cp -a` of a mirror's tree makes equal files one

Area: mirrors. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

Two separate files of a share have equal bytes and times. In a `cp -a` of a mirror's `newest` tree, saving one changes the other.

## Cause

The tree's names are hard links to the store, which has one file for each content. `cp -a` keeps links.

## Fix

None was built. A copy for each further name would mend it. But a share with many equal frames would then take many times the room that its mirror reserved, and a full mirror confirms nothing. `cp -r` and `get` make separate files.

## Test

`scripts/known-bugs/assorted/copy-of-a-mirrors-tree-joins-files.py` is expected to fail.
