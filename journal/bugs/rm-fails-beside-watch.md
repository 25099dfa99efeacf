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

That fix is incomplete. A watch that sees the record go before any file does writes it again: with a pause of 1 s there, 4 of 4 runs failed. By reading, `is_going` in `proposal/concluding.rs` needs at least one change. Dropping that condition was not tried. It would leave a folder with no record after `git clean -x`, until its next new work.

## Test

`a_watch_makes_no_new_record_in_a_folder_that_is_being_deleted` in `crates/content/tests/content/publishing.rs`. Before the fix, a loop around the real `rm -rf` failed after 35 rebuilds, at `.countdown/show`. That loop was not run again.

`scripts/known-bugs/assorted/rm-fails-beside-watch.py` is expected to fail.
