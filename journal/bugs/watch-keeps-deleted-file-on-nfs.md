# A watch kept a file in the share that another machine had deleted

Area: watching. State: fixed.

## Found by

An independent tester of the clients, with bindfs in place of NFS.

## How it showed

A plain `share` beside the watch published a file, which was deleted before the next walk. It stayed in the share, `get` exited 6, and the watch said nothing.

## Cause

The walk compares each folder's names and files with its last visit, and they were the same again.

## Fix

On a disk that is not local, the folder's own time of change counts too.

The cost: there an excluded file that comes or goes makes a version at the next walk, in which only its folder's time differs.

## Test

`watching::a_file_that_is_published_and_deleted_between_two_walks_leaves_the_share` in `tests/cli`.
