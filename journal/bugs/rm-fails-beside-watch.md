# `rm -rf` of a watched folder can fail

Area: watching. State: open.

## Found by

[Rebuilding a watched folder](../trying-publishing.md#a-watched-folder-that-is-made-again), where it failed 6 times in 600.

## How it shows

`rm -rf` exits with 1 and says "Directory not empty". A part of `.countdown` is left.

## Cause

`rm` lists a folder once, deletes those names, and then deletes the folder. The watch writes its record after `rm` has listed, so a name is there that `rm` never saw.

## Fix

A watch whose record has gone makes no new one for a version that only deletes. It has the record in memory, and writes it with the next new work. `rm` can still meet a write in the instant between listing and deleting the record's own folder.

That fix is incomplete. A round with new work, or with no change, still makes a new record behind `rm`. Release 0.6 does too.

5cdd703d wrote no record in a round with no change either, and was taken back for two reasons:

- After `rsync --delete`, it [left the folder with no record](watch-leaves-its-folder-no-record.md), and a later deletion stayed served.
- It missed a round with new work. An independent tester of the fixes to `share` saw the real `rm -rf` fail in 5 of 25 rebuilds that were 0.1 to 0.9 s apart, and in none of 30 once the watch had published.

A watch could put off any new record until the folder has been quiet for some seconds, and write it at a clean stop. That was not built, and a killed watch would still leave none.

## Test

`a_watch_makes_no_new_record_in_a_folder_that_is_being_deleted` in `crates/content/tests/content/publishing.rs`. Before the fix, a loop around the real `rm -rf` failed after 35 rebuilds, at `.countdown/show`. That loop was not run again.

`scripts/known-bugs/writes/rm-fails-beside-watch.py` is expected to fail. It stops the watch during a save, so it rests on no race. An earlier script did, and showed the bug in only 3 of 6 runs.
