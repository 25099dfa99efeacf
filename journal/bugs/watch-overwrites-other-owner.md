# A watch overwrote another owner's change if a save took a second

Area: watching. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of publishing.

## How it showed

Bob published `cut.edl`. Ann, under a watch, saved her stale copy slowly. Her file replaced his, and nothing was said. An instant save was refused.

## Cause

While the file was open, her watch published a version with Bob's row for it. That version then became her base, so she seemed to have seen his file.

## Fix

Her base takes only rows that were read from the folder, and keeps its old row for an unfinished file. See [bases](../bases.md).

## Test

`reverts::a_slow_save_under_a_watch_does_not_count_as_having_seen_the_other_owners` in `tests/cli`.
