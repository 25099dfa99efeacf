# `rm -rf` of a watched folder can fail

Area: watching. State: fixed.

## Found by

[Rebuilding a watched folder](../trying-publishing.md#a-watched-folder-that-is-made-again), where it failed 6 times in 600.

## How it shows

`rm -rf` exits with 1 and says "Directory not empty". A part of `.countdown` is left.

## Cause

`rm` lists a folder once, deletes those names, and then deletes the folder. The watch writes its record after `rm` has listed, so a name is there that `rm` never saw.

## Fix

A watch whose record has gone makes no new one for a version that only deletes. It has the record in memory, and writes it with the next new work. `rm` can still meet a write in the instant between listing and deleting the record's own folder.

That first fix needed at least one deletion, so a round with no change still wrote the record. Now such a round writes none either, unless a file was written again, as by a rebuild with the same bytes.

The fear was that this would leave a folder with no record after `git clean -x`. It does, until the next new work, but so did an idle watch before: it had made none after 6 s.

## Test

`a_watch_makes_no_new_record_in_a_folder_that_is_being_deleted` in `crates/content/tests/content/publishing.rs`. Before the fix, a loop around the real `rm -rf` failed after 35 rebuilds, at `.countdown/show`. That loop was not run again.

The test's round with no change failed without the second fix. Two scripts that delete a watched folder in the steps of `rm -rf` failed in 6 of 12 runs before it, and in none of 12 after.
