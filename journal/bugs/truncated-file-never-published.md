# A watch never published another user's file that was shortened by name

## Found by

An independent tester of publishing.

## How it showed

After `truncate(2)` on a file with no lease, followers had the old bytes 20 s later, although the watch had `--settle 2`.

## Cause

That call raises the event of a write, and no close follows. A file that was seen to be written was waited for without end.

## Fix

A time that the owner states with `--settle` now ends that wait too. Without one, the watch reports the file after 10 minutes, and names `touch` as a cure.

## Test

`watching::a_file_that_is_shortened_by_name_settles_in_the_stated_time` in `tests/cli`.

## Still open

Without `--settle` the file waits. Its event, size and times are those of a file whose writer has shortened it and paused, and publishing that would give out half a file. Only the events of all opens
could tell them apart, and [those are too many](second-close-publishes-half.md).
