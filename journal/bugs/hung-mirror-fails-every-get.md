# A mirror whose disk hangs fails every `get`

Area: mirrors. State: fixed.

## Found by

A search of other systems' bug reports for faults that this one could have too.

## How it showed

A full mirror's disk stopped answering, and the publisher was well. Each `get` lacked two of 150 files, and exited with 6.

## Cause

The mirror answers pings, so a read leaves it only after 5 s. There were four causes.

1. The room of an overdue read went to the next in its lane, which had 4 s left.
2. Progress put a read's deadline off by 5 s. So a read that had queued for long expired just as it became overdue.
3. A slow publisher was spared for the sake of a mirror that was known to leave reads unanswered.
4. An on-demand mirror asked its own library after each failed fetch, and meanwhile said that it was still fetching. A look-up of a folder had not ended after 15 s.

## Fix

1. If a lane has stood still, its backlog moves with the overdue read, and gets only short turns at further peers.
2. Progress gives a read 8 s, if it has another peer.
3. The publisher is not spared for such a mirror.
4. The library has a second.

Three runs of `get` then had all files, in 5.6 to 5.8 s.

A first try at the second cause gave the extra time only to the reads that left an overdue peer. With three hung mirrors, 85 reads still failed: they had been moved to the third just after the hang, and expired before they were overdue there.

## Test

`a_backlog_leaves_the_mirrors_whose_disks_hang` in `crates/scheduler/tests/stories.rs` has 45 cases. `readers_leave_a_mirror_whose_home_hangs` is in `tests/cli/frozen_disk.rs`.

## Cost

If all of several peers stop in mid-transfer, a read fails up to 8 s after the last progress, and not 5 s.
