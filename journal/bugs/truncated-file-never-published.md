# A watch never published another user's file that was shortened by name

## Found by

An independent tester of publishing.

## How it showed

After `truncate(2)` on a file with no lease, followers had the old bytes 20 s later, although the watch had `--settle 2`.

## Cause

That call raises the event of a write, and no close follows. A file that was seen to be written was waited for without end.

## Fix

A time that the owner states with `--settle` ends that wait. And the watch now [counts the opens](second-close-publishes-half.md) in such a folder. A change with no open was made by name,
so the file settles in 60 s, as one does of which no event tells.

It is not published at once, since a writer from before the watch has no open either. For the same reason a file that was under a minute old when the counting began, or was moved in, still waits for a close.
The watch reports that after 10 minutes, and names `touch` as a cure.

## Still open

That wait is a bug where nobody has the file open. Its events are those of a paused writer from before the watch, so ending the wait would publish half of that writer's file.
`scripts/known-bugs/sharing/shortened-file-not-published.py` shows it. It was deleted with the fix, by mistake. It now waits 70 s, since even an older file takes 60.

## Test

`watching::a_file_that_is_shortened_by_name_settles_in_the_stated_time` in `tests/cli`. `a_file_is_taken_to_be_open_only_if_an_open_was_seen_or_may_have_been_missed` in `src/watcher/opens.rs`.
