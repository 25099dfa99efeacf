# `cp -a` of a mirror's tree makes equal files one

Area: mirrors. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

Two separate files of a share have equal bytes and times. In a `cp -a` of a mirror's `newest` tree, saving one changes the other.

## Cause

The tree's names are hard links to the store, which has one file for each content. `cp -a` keeps links.

## Fix

A copy for each further name was built, and taken back. It passed this bug's script. But a mirror of 100 equal frames of 1 MiB grew from 2 MiB to 101. Such a share could fill its mirror, and a full mirror confirms nothing. `cp -r` and `get` make separate files.

## Test

`scripts/known-bugs/assorted/copy-of-a-mirrors-tree-joins-files.py` is expected to fail.
