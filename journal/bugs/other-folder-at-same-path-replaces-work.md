# Another folder at the same path replaces confirmed files

Area: publishing. State: fixed.

## Found by

An independent tester of publishing. No release had it.

## How it shows

A second camera card with the same file names was copied to a new directory at the first one's path. `share` replaced the first card's clips, and named none.

## Cause

Any new directory at the last folder's path counted as its rebuild.

## Fix

The same as for [a missing disk](missing-disk-above-deletes-files.md). The cost is that a rebuild in a new directory is refused if it changes half of the files or more.

## Test

In `tests/cli`: `job_folders::another_folder_at_the_same_path_replaces_nothing`.
