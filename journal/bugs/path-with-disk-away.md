# A watch of one path published an unmounted disk as a deletion

Area: watching. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

The shared folder was itself a mount. Under `--watch --path` it was unmounted, and a version with 10 of 15 files followed.

## Cause

Only disks inside the folder were recorded, and only by a scan that covered all of them.

## Fix

Every mount that a scan passes through is recorded, the top folder by its absolute path. A disk that has gone is judged by the files that the newest version has on it, within the paths that were read.

A neighbour: `--allow-shrink` held for every version of a watch, so an unmounted disk gave an empty version. It now counts for the first.

## Test

`watching::a_watch_of_one_path_notices_that_the_whole_disk_has_gone`, `watching::allow_shrink_counts_for_the_first_version_of_a_watch` in `tests/cli`.
