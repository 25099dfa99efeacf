# `cp -a` of a mirror's tree makes equal files one

Area: mirrors. State: fixed.

## Found by

A case in the known issues that had no test.

## How it showed

Two separate files of a share have equal bytes and times. In a `cp -a` of a mirror's `newest` tree, saving one changes the other.

## Cause

The tree's names are hard links to the store, which has one file for each content. `cp -a` keeps links.

## Fix

[A mirror keeps no tree](../mirror-without-a-tree.md), and `mirror export` writes separate files. Programs that read `newest` must change.

## Tried before

A copy for each further name was built, and taken back. It passed this bug's script. But a mirror of 100 equal frames of 1 MiB grew from 2 MiB to 101. Such a share could fill its mirror, and a full mirror confirms nothing. `cp -r` and `get` make separate files.

## Test

`equal_files_are_separate_in_an_export_that_needs_no_other_device` in `tests/cli/mirror_upkeep/exports.rs`.
