# A watch with no lease published half a file that was still open

Area: watching. State: fixed.

The counting below is replaced by [a lease or a rest](../rest-or-lease.md), which ends the cases that were still open. The tests are in `tests/cli/finished_files.rs`.

## Found by

An independent tester of the fixes to reading and publishing.

## How it showed

A writer paused for 60 s with the file open, and followers got the half.

## Cause

The [fix for a file that is shortened by name](truncated-file-never-published.md) took a count of no opens to mean no writer. The kernel merges two opens in one instant into one event, and the close of a reader from before the watch lowers the count too.

## Fix

That fix is undone. A count may doubt a close, but never ends the wait for one. The cost is that a shortened file waits for a `touch` again.

## Test

`a_written_file_is_taken_to_be_open_though_its_count_is_too_low` in `src/watcher/opens.rs`. It takes the place of the two tests of the rule that was undone.
