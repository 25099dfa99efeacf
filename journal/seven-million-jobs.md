# Grantors after seven million jobs, and what a failover costs

The target is that a grantor restarts within 5 s after any number of jobs, and that its memory and disk level off. [No earlier run](old-grantors.md) passed 2 M jobs.
The figures here are from bb3d7ca1, a release build without LTO, with the data on tmpfs. That build is from before [devices were forgotten](forgetting-devices.md), and the run has only two devices.

## Memory and disk level off

`time-history PROGRAM FOLDER live=1000000`, and then `jobs=500000` fourteen times, on cores that builds shared.

| Jobs | The leader's memory, MiB | The followers' |
|---|---|---|
| 0 | 1,056 | 933 and 937 |
| 1 M | 1,844 | 1,673 and 1,665 |
| 2 M | 2,430 | 2,084 and 2,046 |
| 3 M | 2,614 | 2,237 and 2,179 |
| 5 M | 2,627 | 2,237 and 2,180 |
| 7 M | 2,629 | 2,240 and 2,191 |

The last 4 M jobs added 15 MiB to the leader. From 1.5 M on, each disk held between 570 and 1,125 MiB, the latter while a snapshot was written. Nothing needed mending.

## A restart still misses 5 s

That group then ran on six idle cores, under 1,000 jobs and 50,000 refills a second.

| | At work after, s | Level with the leader, s |
|---|---|---|
| A follower is killed | 4.9, 4.2, 3.8, 5.2, 4.2 | 6.4, 5.1, 4.4, 6.9, 4.9 |
| The leader is killed, and loses its witness | 5.2, 6.4 | 7.2, 8.8 |
| All three start, with no load | | 5.1 |

These are close to the times at 2 M jobs, so age no longer seems to matter. Three of seven miss the target. By the earlier entry's trace, about 3 s is loading, against 0.55 s to read the file, and the rest is replay.
No fix was tried. The candidates are to read the scopes' three tables side by side, to hash the snapshot while it is decoded, and to halve the log that may need replaying, which doubles the snapshots.

## Where a failover's time goes

With a million capabilities on one machine, killing the leader held up a refill for 69 and 82 ms. No check took over 9 ms, as checks need no leader.

The grantors' logs of two runs of `failures.toml` on many machines show this:

| Run | Seen |
|---|---|
| [499 machines](the-full-size.md), a silent leader | 79 ms to notice, and 54 ms to elect, with 14 ms round trips between the grantors. In the next half second the new leader stalled for 49 and 29 ms while it applied entries, with 944 and 729 page faults |
| The same | Both survivors hashed their ledgers four times in the next 7 s, for about a second each. A new leader asks for a comparison at once, and each barrier of the old leader's recovery counts as one |
| The same, all grantors paused | No election. After they woke, the leader logged stalls of 42 and 28 ms |
| [214 machines](failures-on-214-machines.md), a leader that hung up | Both followers campaigned within 4 ms, and the election took two terms and 66 ms. Turns count from the last beacon, so after a hang-up both may have come |

So the election explains about 130 ms of the 451 ms that refills took at p99. The rest was not traced, and neither was the second of late reads after all grantors restart.

## Two fixes that are not in release 0.6

Commit f75edd40 has both. It passed the grantors' tests and 200 seeds of the simulation, but **did not land** before the release's code was frozen.

| Change | By itself, on the paused clock |
|---|---|
| Turns to campaign count from the hang-up | Before, 4 of 15 kills split the vote, and a command and a refill took 62 ms, against 29 or 30. After, all 15 took 31 ms |
| A new leader waits one interval before it asks for a comparison, and a barrier asks for none | No comparison in the 10 s after an election. The barrier's part has no test, and the gain in waits was not measured |

## The recorder of fixtures is behind

`tests/formats/write.rs` was read against what format 7 stores. It records no team, link, write capability, introduction of a grantor, receiver's home, portal's home or mirror's store.
Before the next release changes any of those, extend it on a checkout of 0.6, and record them there.
