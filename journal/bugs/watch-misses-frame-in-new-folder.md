# A watch never published a frame that another machine wrote into a new folder

Area: watching. State: fixed.

## Found by

An independent tester of the clients, with bindfs in place of NFS.

## How it showed

Of 12 such frames, 9 and 11 were still unpublished after a further walk, and `status` showed no trouble.

## Cause

The walk saw the new folder's name, and that was published. It reached the folder itself only after the frame had come, and a first visit had nothing to compare with, so it gave no hint.

## Fix

The walk hints at each folder that it meets for the first time.

## Test

`a_folder_that_the_walk_meets_for_the_first_time_is_hinted_at` in `src/watcher/folders.rs`.
