# `submit --delete` deleted the files of a disk that was not mounted

Area: writes. State: fixed.

## Found by

An independent review of the code, confirmed on real processes.

## How it shows

An artist keeps one shot of her copy on a second disk, which is not mounted today. She renames a file elsewhere, which needs `--delete`. All 20 frames of the shot leave the share, with exit 0.

## Cause

A copy's record knew nothing of mount points.

## Fix

The record marks each mount point inside the copy (`copies/src/disks.rs`). If one has come or gone, and something below it is missing, no change below it is published without `--allow-revert`. A mark follows the mount table only while nothing below it is missing. Otherwise a `get --path` elsewhere would forget the disk. New files in a bare mount point are asked about too, since they would be missing once the disk is back.

A copy that 0.8 made learns its disks at the next `get` or `submit`. If a disk is absent just then, its files still look deleted.

## Test

`editing::disks::files_that_a_disk_has_taken_away_or_hides_are_not_deleted`.
