# Unsent file refuses ranges

Area: people. State: fixed.

## Found by

An independent tester of the fixes to reading. Those fixes brought it.

## How it showed

The first read ever of a small file gets 428, at a new gateway of a new pinned capability. The manual refuses only if the device "has sent other bytes of that path".

## Cause

`small_neighbours` records up to 256 unsent files as sent. Those rows now refuse every tool's seeks, and not only five tools' resumes.

## Fix

Only a file that is sent is recorded. Rows that release 0.6 wrote in advance cannot be told from true ones, and still count.

This undoes an optimization: the first reply of each content now waits for a sync of its own. One curl read 2,000 tiny files of a listed folder in 8.6, 7.3 and 6.6 s, where it took 2.5, 2.7 and 2.1 s. Those are alternating runs of test builds on a busy machine. Python pays no such sync, nor does a player under a pinned capability.

Another way was considered and not built: rows in advance that count only after a reboot, with an unsynced row for each file that is then sent. The bug would return at every reboot, unless the rows in advance were also taken back before each exit.

## Test

`tests/cli/portal/versions.rs`, `a_file_of_which_no_byte_was_sent_is_served_in_ranges_after_a_change`.
