# Grantors that have lived through millions of jobs

The rule for keeping the log is replaced by [members that fall behind](members-that-fall-behind.md). What was left here is taken up there, and in [forgetting devices](forgetting-devices.md). [A longer run](seven-million-jobs.md) has later figures.

## The problem

After 1.5 M short jobs a grantor took 22 s to restart, and its disk still grew. After 1 M, `audit` took 56 s and 2.4 GiB.
`crates/grantor/examples/time-history` ages three real grantors, and showed worse with a million live capabilities as well: restarts of 14, 40 and 70 s.

All three grantors and their load shared six cores of a machine whose other cores were busy. Their data was on tmpfs unless a row says otherwise. *The farm* is 1,000 jobs and 50,000 logged refills a second,
where a busy studio has about 17 jobs. The old group had about 1.5 M jobs behind it, and the new one 1.7 to 2 M.

| | Before | After |
|---|---|---|
| A killed follower is at work again, under the farm | | 3.1, 3.4 and 5.0 s. On a real disk, from its cache, 4.7 s |
| It is level with the leader | 40 s | 3.9, 4.1 and 6.6 s. On that disk 5.8 s |
| At work, while builds shared the six cores | | 4.3, 5.2 and 6.3 s |
| All three start together | 70 s | 3.2 to 4.6 s, and 8.4 s beside those builds |
| A follower's memory at its start | 3.0 GiB | 2.3 GiB, of which 0.5 is the snapshot being read |
| Disk | 445, 535, 717 and 796 MiB as it aged | About 600 MiB, and 1,100 while a snapshot is written |
| The snapshot | | 536 to 538 MiB over the last 250,000 jobs of the ageing |
| Refills under the farm: p99 and longest | 41 and 87 ms, with no snapshot in the run | 13 and 19 ms with a snapshot. On the real disk 15 and 55 ms |
| Checks and revocations in those runs, longest | 9 and 91 ms | 13 and 20 ms. On the real disk 8 and 93 ms |

**The hardware's limit.** Reading 537 MiB at 1 GB/s takes 0.55 s. A page fault costs about 4 µs on this virtual machine, so touching 2.3 GiB takes about 2.3 s of processor time.
Loading takes 2.9 to 3.2 s: 0.3 to open, 0.85 to read and hash, 1.1 to 1.3 for the scopes, which are the longest part, and 0.6 for checks. Replay comes on top.

## What each change gave

| Change | By itself |
|---|---|
| A snapshot is also due by the work in the log | Most of the gain. The old rule waited for half the snapshot's size, or about 2 M commands at 35 µs each. Now it is 36,000 commands, or 96 MiB of refills |
| Parts are read side by side, by a table of their lengths | 3.6 s of decoding takes 1.7 s, and the two checks 0.46 s for 0.71 |
| glibc maps a thread's heap whole, and keeps no fast bins | Loading went from 3.7 to 2.9 s. In a flood of jobs the longest refill went from 147 to 61 ms, in one run each |
| Audit rows stay encoded, in pages of 16 | A follower with a million capabilities went from 1,050 to 920 MiB, together with the next row. The table of slots and its index are gone. Its share of the loading time was not measured |
| Tables have pages of 8 records, under two levels of pointers | A write after a clone copies 8 records, where it copied 256. A clone touches a 64th of the pointers, which had cost over 2 ms for each page of a query. Its share of the shorter waits was not measured |

The deeper tables may cost the leader a little. `time-ledger` decided a report in 581 and 599 ns before, and 533 and 770 after. With lines that open and close it was 336 and 262, against 340 and 318.
Snapshots cost more: the farm has one every 13 s, which is 40 MiB/s of writes and a sixth of a core. At 17 jobs a second the refills set the pace.

## Options that lost

| Option | Why |
|---|---|
| Time the applying of entries, and take a snapshot after a second of it | Not built. A starved machine would take more snapshots |
| Count only bytes and records (9e6e2bfc) | Built. I had guessed 8 µs for a command. In a ledger this large it takes 35, mostly in misses of the cache, so 130,000 commands replayed for 4 s |
| Huge pages for the heap | Loading took 3.8 s against 2.9, in one run |
| Keep less history | The manual promises it |
| Keep the trail in files of its own | Not built. It would need its own transfer, digest and recovery, and the scopes are now the longer part |

With more snapshots the log is dropped sooner, so a member on a slow link could be sent one snapshot after another. The log is now kept from any snapshot that was being sent since the last one.
That covers a long transfer. It did not cover a member whose every disk operation took 200 ms, with a snapshot about every second: that one [never caught up](bugs/slow-member-gets-snapshot-after-snapshot.md) while the load lasted.

## Coming back

A leader that lost its witness under the farm was at work 4.4 s after its start. Refills meanwhile had a p99 of 17 ms, and the longest, 85 ms, was the election. Beside builds they were 43 and 165 ms.
An emptied follower took 6.9 s, with a p99 of 18 ms. One refill took 152 ms, early in that step, which was not traced.
Three stalls were mended: [an election before the replay](bugs/emptied-grantor-leads-and-stalls.md), [a wait for a lone leader](bugs/recovery-waits-for-a-lone-leader.md), and [idle peers](bugs/idle-peers-swamp-a-failover.md).

## The audit

The trail had 4 M rows.

| | Time | Memory |
|---|---|---|
| Pages are printed as they come, and worded four at a time | 41 s, and 76 s under the farm | 86 MiB |
| Also the cheap clone, and a set of the few capabilities that forfeited units | 14 s, and 12 s as JSON | 89 and 28 MiB |
| `--since 1m`, which looks at every row, as leaders' clocks differ | 0.7 s | 28 MiB |

A page now takes 7 ms, and the next is asked for only when it has come. Wording the rows takes 14 s of processor time, so four cores could do it in under 4 s.
Answering later pages without asking the leader would save time under load. It was left, because a removed device could then read on at a grantor that lags.

## The starved test

`a_replica_whose_snapshot_was_taken_among_several_sweeps_works_after_a_restart` ran three grantors on the real clock, each hashing its ledger every second. The failure in CI was a command refused as overloaded,
which is the right answer on a twelfth of a core. The test now runs on the paused clock.
It asserts that the snapshot falls while the sweeps count, which it had left to luck.

The first paused form had less than half the capabilities, since more called for a snapshot too early. A second reading found that it also restarted the replica as soon as the counts ended, so hardly any marking was replayed from the replica's own log.
Each form was then run once with a planted fault, which reverses the fences at a load.

| Form | Capabilities | The restart comes | Finds the fault |
|---|---|---|---|
| The old one, on today's code | About 300,000 | After the sweeps | No. Marking about 157,000 records now calls for a later snapshot, which the replica then starts from |
| The first paused one | 140,000 | When the counts end | Yes |
| Today's, which lets the grants' two snapshots pass first | 320,000 | After 1, 70,000 and 140,000 records are marked | Yes, in its first round |

Today's form takes about two minutes of processor time in a debug build. Unlike the old one it runs on one thread, and kills the replica where that stopped it cleanly.

## What is left

- The leader's peak memory was 2.5 to 3.0 GiB in runs of a few minutes. No run was long enough to show that the heap never fragments further.
- Removed devices [keep their records](bugs/removed-devices-are-never-forgotten.md), so a fleet that joins and leaves daily still makes the ledger grow.
- A follower [can be elected](bugs/follower-elected-while-catching-up.md) while it still applies the entries that it missed during its restart.
