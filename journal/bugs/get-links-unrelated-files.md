# `get` made two separate files one

Area: get. State: fixed.

## Found by

An independent tester of reading.

## How it showed

Two shots had notes with equal bytes and times, and the owner kept a `cp -al` snapshot. `get` linked the two, so saving one destroyed the edit of the other. `get --delete` joined them in an older copy too, and so did `cp -a` from a mount.

## Cause

An entry says only that its file has other names. `get` and the mount took equal entries for one file. [An earlier fix](kept-copy-stays-linked.md) parted them only once the snapshot was gone.

## Fix

[Readers make no hard links](../no-hard-links-in-copies.md). `get` fetches the bytes once and copies them, and the mount gives each name its own inode. An update parts the names that an earlier release linked.

## Test

In `tests/cli`: `true_copies::no_way_to_copy_makes_two_names_one_file`, and `copies::whose::names_that_an_earlier_release_linked_are_parted_for_nothing`.
