# `share --path` dropped whole folders of other owners

Area: publishing. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

An owner who had only his own shot ran `share --path shots/sh020 --exclude '*.tmp'`. It exited 0, and all of `audio/`, which held one `.tmp`, left the share.
Deleting his `shots/` and sharing the same path took the other shots too.

## Cause

A new version dropped every row on the way to a path, and trusted the scan to add it back. A folder that was not on this disk added nothing. New excludes were applied by adding
their matches to the paths, so they led through folders that the device never had.

## Fix

What was read is laid over the newest version (`sharing/reading.rs`). A folder on the way keeps its other rows whether or not it is on disk, and a file or link with its name is ignored.
New excludes are applied to the stored rows, and need no disk. That also ends the refusal of excludes that matched too many paths.

A neighbour: `--path kept/f` replaced another owner's file `kept` by a folder, as the comparison saw only what the scope showed. It is now refused.

## Test

`reverts::a_path_leaves_alone_the_folders_that_its_owner_lacks`, `reverts::a_path_does_not_take_the_place_of_another_owners_file` in `tests/cli`.
