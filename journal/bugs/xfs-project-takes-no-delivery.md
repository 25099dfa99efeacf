# Xfs project takes no delivery

Area: writes. State: fixed.

## Found by

An independent tester of what release 0.6 assumes about other software.

## How it showed

A folder is an XFS project, as one with a quota is. `receive` succeeds, and each `put` there exits 6.

## Cause

`spot.rs`, `mount_of` assumes that a rename reaches all of one mount. This comes from reading the code.

## Fix

When a rename fails with `EXDEV`, the receiver tries an empty file on each folder of the way. The first that refuses it is a border, and gets an area of its own, as a mounted disk does. Files that were staged beyond it are copied over once, and their writers resume them. They pay again for the folders that they had made. The links in `disks` keep the borders across a restart.

Reading project ids would need an `ioctl`, and would miss other disks that refuse such renames. An area in each target folder would litter every shot.

## Test

`tests/cli/writes/disks.rs`, `a_folder_that_no_rename_enters_takes_a_take_and_its_retake`.
