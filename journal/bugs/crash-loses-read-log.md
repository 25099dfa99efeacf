# A crash lost the last second of the read log

Area: serving. State: open.

Mended for which files were read. Open for how often.

## Found by

An independent reader of the manual.

## How it showed

A reader took 20 files, and the peer was killed at once. In three rounds none of the 60 was in the log.

## Cause

Reads were added up in memory, and written once a second.

## Fix

Before a capability's first reply for a path leaves, the peer syncs a line for it with `reads` 0. If it cannot, it refuses the read and stops. The counts follow each second, as before.

## What is left

A crash still loses the last second's counts. No order of a send and a write makes them exact: a count that is written first includes replies that never left, and one that is written afterwards lacks some that did. The grantors charge a dead peer's units as forfeited, so `usage` has the upper bound.

A tester proposed to count the first read in the line that is synced anyway. That line is written before the reply is sure to leave. With four runs of `get` killed, and the peer stopped cleanly, three logs named 9, 12 and 14 paths that were never sent, beside 51, 43 and 34 reads. So the log would overcount at every reader's Ctrl-C, to undercount less at a peer's crash. It was left as it is.

## Test

`the_read_log_names_a_file_before_its_reader_has_it_and_no_file_that_was_refused` in `tests/cli/fairness.rs`. The manual states the lost counts as a limit.

## Cost

With `--read-log`, each file's first read waits for a sync, and for as long as that disk hangs. A trial that synced before every read made `get` of 2,000 small files take 1.6 to 2.5 s for 0.9 to 1.3, in debug builds on a busy machine.
Files that are read once have two lines. Concurrent first reads of one file may each write one.

`scripts/known-bugs/assorted/crash-loses-read-counts.py` shows it.
