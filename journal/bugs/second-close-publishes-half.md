# A `touch` got half of another user's file published

## Found by

An independent tester of publishing.

## How it showed

A writer held its file open and paused, under a watch that could get no lease on it. A `touch` of the file had the half published at once.

## Cause

Any close of a descriptor for writing was taken for the writer's.

## Fix

A file that is being written gets a watch of its own, which counts its other opens. A close finishes it only once those have all ended. Until then it must settle, as a file with no events does.

## Test

`watching::a_close_by_another_process_does_not_finish_a_file` in `tests/cli`. `a_close_counts_once_every_other_open_has_ended` in `src/watcher/writes.rs`.

## Tried and dropped

Asking each folder's watch for opens was considered. Every read in the show would be an event, and so would the walk that follows an overflow of the queue, which could then overflow it again.

## Still open

Counting starts when the watch has read the event of the first write, so a second writer that came before that is missed.
