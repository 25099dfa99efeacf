# Slow grantor disks hold steady reads

Area: counts. State: open.

## Found by

An independent tester of heavy loads.

## How it showed

The grantors' syncs take 700 ms. A steady reader falls from 200 reads a second to about 50, and waits 1.4 s. Syncs of 250 ms cost nothing, and 500 ms half.

## Cause

Two promises of the manual conflict. A reserve is at most the reads of the last second, and each of its units is logged before it is spent. So a reader gets at most one second of its reads for each commit. An entry may wait for the sync before it too, so with syncs over 500 ms a commit can take over a second. The rate then falls, and the next reserve with it. This comes from reading the code.

## Fix

None. No rule keeps both promises once a commit takes over a second. A crash may forfeit one second of reads, and forfeits all that the log has granted. So what the peer holds and what is being granted must together stay within that second. A spent unit's replacement can be granted no sooner, and comes one commit later. The stock is then gone before its first unit is replaced.

A reserve of one second or three commits, whichever is longer, should mend it within the limits of 1,024 units and an eighth of the count. It was not built, as a crash would then forfeit more than the manual allows.

## Test

`scripts/known-bugs/stress/slow-grantor-disks-hold-steady-reads.py` shows it.
