# A crash lost the last second of the read log

Area: serving. State: open.

Mended, unless the peer never starts again.

## Found by

An independent reader of the manual.

## How it showed

A reader took 20 files, and the peer was killed at once. In three rounds none of the 60 was in the log.

## Cause

Reads were added up in memory, and written once a second.

## Fix

Before a capability's first reply for a path leaves, the peer syncs a line for it with `reads` 0. If it cannot, it refuses the read and stops. The counts follow each second, as before.

## The counts

A crash still lost the last second's counts. No order of a send and a write makes them exact: a count that is written first includes replies that never left, and one that is written afterwards lacks some that did. The grantors charge a dead peer's units as forfeited, so `usage` has the upper bound.

A tester proposed to count the first read in the line that is synced anyway. That line is written before the reply is sure to leave. With four runs of `get` killed, and the peer stopped cleanly, three logs named 9, 12 and 14 paths that were never sent, beside 51, 43 and 34 reads. So the log would overcount at every reader's Ctrl-C, to undercount less at a peer's crash. It was left as it is.

The counts now have a copy that outlasts a kill, and the next start adds it to the log. Only replies in flight are then uncounted.

| Where the copy is | |
|---|---|
| A mapped file beside the log, or in the home | Not built. After each write-back the next count faults, and waits for that disk under a lock that all reads take |
| **A file in the runtime folder, with one `pwrite` for each read** | Kept. It is in memory, and needs no unsafe code |

That folder does not outlast a power cut or a new container. A note in the home then shows that the last run did not end well, and the log gets a line with `gap`. So it does after a kill in the middle of a write, when nobody knows how much the log got.

## What is left

The log of a killed peer lacks its last second's counts until the peer next starts with `--read-log`. No line says so meanwhile. To write them at once would take a second process that outlives the peer.

## Why the rest has no fix

A killed process writes nothing, and a count that is synced before each reply names replies that never left. That was tried, and is above. The log already has a synced line for every file that was sent, so only how often it was read waits for the next start.

## A second reading

Agreed. A thread that writes each count at once would shorten the second and not end it, and would give the log a line for each read. A line that marks each start and clean stop would not tell a dead peer from one that is running.

## Test

`the_read_log_names_a_file_before_its_reader_has_it_and_no_file_that_was_refused` in `tests/cli/fairness.rs`. `a_killed_peers_read_log_gets_each_count_or_says_that_it_has_a_gap` in `tests/cli/faults.rs`, and the test in `src/read_log/counts.rs`. `scripts/known-bugs/assorted/crash-loses-read-counts.py` shows what is left.

## Cost

With `--read-log`, each file's first read waits for a sync, and for as long as that disk hangs. A trial that synced before every read made `get` of 2,000 small files take 1.6 to 2.5 s for 0.9 to 1.3, in debug builds on a busy machine.
Files that are read once have two lines. Concurrent first reads of one file may each write one.


The copy takes one system call for each read. In six alternating runs of debug builds on a very busy machine, a read of 4 KiB cost the peer 30 to 46 µs of processor time, for 32 to 42. The medians were 42 and 37. Peers with no read log pay nothing.
