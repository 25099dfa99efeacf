# A job cannot replace the folder that has most of its files with a link

Area: publishing. State: open.

## Found by

An independent tester of the late fixes.

## How it showed

A job replaces its folder `latest`, which has five of its six files, with a link to a new folder. `share` publishes nothing and exits with 2. It reports a conflict, though nobody else has published there.

docs/publishing.md says that new work is always published. In release 0.6 too: yes.

## Cause

[The earlier fix](jobs-folder-cannot-become-a-file.md) covers only `Fate::InDoubt`. With `Fate::Kept`, `review_losses` still spares the files below the link.

## Fix

None yet. The share cannot keep those files and have the link. It could publish the other new work, and name the choice.

## Test

`scripts/known-bugs/writes/next-task-cannot-link-its-folder.py`. It showed in 3 of 3 runs, and its control passes.
