# `share --path` from a renamed project left the rest unreadable

Area: publishing. State: fixed.

## Found by

An independent tester of the last mends, as a lead.

## How it showed

A project's folder was renamed, and one shot was shared from it with `--path`. That exited 0, but no other file of the new version could be read.

## Cause

The rest of a version is kept as it is, and so was still served from the old name.

## Fix

When a known folder turns up under another name, a `--path` run first looks for each file that is no longer in its place. If the folder has it with the same inode, size and times, the newest version is served from there, even if the run is then refused.
The cost is a look at every file, once. A copy is another file, and still needs a whole `share`.

## Test

`reverts::a_path_from_a_renamed_folder_leaves_the_rest_readable` in `tests/cli`.
