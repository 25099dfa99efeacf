# A watch never published another user's file that was shortened by name

Area: watching. State: fixed.

Mended since by [a lease or a rest](../rest-or-lease.md), at the cost that this entry names. The test is `finished_files::a_file_that_is_never_closed_is_published_as_soon_as_it_has_rested` in `tests/cli`. The rest of this entry is from before.

## Found by

An independent tester of publishing.

## How it showed

After `truncate(2)` on a file with no lease, followers had the old bytes 20 s later, although the watch had `--settle 2`.

## Cause

That call raises the event of a write, and no close follows. A file that was seen to be written was waited for without end.

## Fix

A time that the owner states with `--settle` ends that wait. Without one the bug is open. The watch reports the file after 10 minutes, and names `touch` as a cure.

## Tried and undone

The watch [counts the opens](second-close-publishes-half.md) in such a folder, so a change with no open was taken to be made by name, and settled in 60 s. That never covered a file that was new when the watch began.
It also [published half a file](miscounted-open-publishes-half.md), which is worse than a late one.

## Why no fix is safe

A watch of every inotify event was set on a file, which was then shortened by name, and again through a descriptor that was already open. Each gave one `IN_MODIFY`, the same size and two equal times.
The second is a writer that has begun its save and paused. Whatever publishes the first publishes that half too.

## A file that is made for reading

An independent tester of the clients found the same wait for a lock file that `flock` makes, with `O_CREAT | O_RDONLY`. No writer's close follows that either.
Letting a file that was only created settle in 60 s was not done: a renderer that opens its output and then computes for minutes raises the same event, and its empty frame would be published.
A reader's close tells nothing, as anybody may have looked at that frame.

## Test

`watching::a_file_that_is_shortened_by_name_settles_in_the_stated_time` in `tests/cli`. `scripts/known-bugs/sharing/shortened-file-not-published.py` is an expected failure.
