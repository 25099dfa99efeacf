# A full disk left a mirror's tree as a mix of two versions

Area: mirrors. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

The disk filled while the mirror made further copies of equal bytes with different times. `newest` had 19 files of version 1 and 2 of version 2.

## Cause

The update changed names first, and made those copies last.

## Fix

It makes them first, and deletes them again if they do not fit. It also sees first whether the version can have a tree at all.

## Test

`a_mirror_with_no_room_for_the_further_copies_of_equal_bytes_leaves_its_tree_as_it_was` in `tests/cli/full_disk.rs`.

## Tried and dropped

Building each tree beside the old one and swapping them would also cover a kill, or a disk with no room for a name. It would cost a link for every file in every version, where a watch publishes twice a second.

## Cost

The files of the changed folders are looked at twice.
