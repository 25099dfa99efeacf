# A `touch` got half of another user's file published

Area: watching. State: fixed.

The counting below is replaced by [a lease or a rest](../rest-or-lease.md), which ends the cases that were still open. The tests are in `tests/cli/finished_files.rs`.

## Found by

An independent tester of publishing.

## How it showed

A writer held its file open and paused, under a watch that could get no lease on it. A `touch` of the file had the half published at once.

## Cause

Any close of a descriptor for writing was taken for the writer's.

## Fix

A file that is being written gets a watch of its own, which counts its other opens. A close finishes it only once those have all ended. Until then it must settle, as a file with no events does.

That missed a second writer which had opened the file before the first write. So the watch now also counts all opens in each folder that has a file without a lease. They have a queue of their own,
whose overflow loses only the counts. A close is doubted while an open from before it lasts.

A test then failed under load, and showed a third way. A write whose event was read only after a `chmod` or `chown` looked like a change of date, and started no count. It now starts one.

A file that is older than the watch may have had writers before any counting. So its close is believed only at the end of a save that was seen from its open on. Otherwise it must settle, also after a `touch`.
Its next save counts in any case: the two opens of `rsync --inplace` are often merged, and at first most of its saves waited.

The cost: such folders take two of the kernel's watches. An event does not say whether an open is for writing, so a file that a viewer has open when it is overwritten waits for the viewer, for its next save, or for 60 s.

## Test

`watching::a_close_by_another_process_does_not_finish_a_file`, `a_second_writer_that_came_first_does_not_finish_a_file`, `a_close_whose_open_came_before_the_watch_does_not_finish_a_file` and `a_reader_that_stays_does_not_keep_a_busy_file_from_being_published` in `tests/cli`.
The unit tests in `src/watcher`.

## Tried and dropped

Opens in the queue of changes were considered. Every read in the show would be an event, and so would the walk that follows an overflow of the queue, which could then overflow it again.

Believing no close of a file that existed before would be sound. But every overwritten frame would take 60 s, and a status file would never be published.

Doubting the same closes of new files would hold the first frame of each new folder for 60 s, as its writer is ahead of the watch.

## Still open

The kernel gives one event for two opens that follow each other before the first is read. A write and another's close then have the very events of an ordinary save, so no rule can tell them apart. `sharing/second-writer-publishes-half` shows it.
The opens of a new file from before it was moved in are missed too, and an open that has outlasted two saves is taken for a reader's. `CAP_LEASE` ends all three.
