# Credit at birth

## The problem

The main number was far off as soon as jobs came and went. `scenarios/speed/short-jobs.toml` starts and ends 500 jobs a second, with tight counts that follow their share. At 94fd577d, 57% of its reads waited for a commit. Credit was only for a leaf that had moved three times, had asked twice in two seconds, and had 256 units to spare.

## The least that a first read needs

| Step | Commits | Round trips | Why it cannot go |
|---|---|---|---|
| `delegate` | 1, or 2 with its confirmation | 3 | The sender's grantor, the leader, and a majority |
| Routes | | 1 | The root must come from a grantor |
| The same if it follows | | 1 more | Only a majority knows that no version is newer |
| The request and its reply | | 1 | A dial adds 2, beside the refill |
| Units | | 1 | The reader picks its peer, so the units cannot be there beforehand |

Before, units added a commit, a following capability's routes up to another sync, and its version a question.

## The rule

**While a share is busy, what a leaf may have out and no peer holds is credit.**

- It is there from the entry that makes the leaf usable: its issue, confirmation or renewal.
- Any near, enrolled peer is answered from it, at a home too.
- It is at most half of what the count has left, together with all that peers hold.
- It ends with a reserve, drains at a home with an ample count, and returns when it is idle.

The threshold of 256 units, the second request, and a new leaf's first moves through the log are gone. None of the four ways to get units went: a busy home still needs resting units and reserves, and a distant peer the log.

Keeping enrolments for 20 s too would have let a peer that died long before the leader hold up every leaf. So a peer that has readers sends an empty batch every 750 ms, which costs no commit. A silent one is still out after one or two seconds.

**`--passes` needs no more.** Its margin is the job's reads less one, up to 64. Half of that count is exactly the margin, and credit and lines together are within 64. An exact `--reads` can now lose half of a count under 96 if the leader and any enrolled peer die together.

## Versions

| Wait | Cause | Change |
|---|---|---|
| A following capability's routes | Raft's round for a linearizable read. A voter answers it only once its disk has flushed | A round of checks. A publishing entry names a stop of its own in its header, so the rule and its model apply unchanged |
| The peer's question about the version | One for each new job at each peer, with a rest between | The terms carry a committed version |
| The same after a publication | The peer asked about 1,024 past readers. A revoked one's "no" made the grantor catch up and answer twice | Only the last second's readers, and that "no" is final |
| Any look-up | The thread's debt of rest never decayed, so it slept for a timer's tick after each 0.1 ms of work | It rests only when it is 40 ms ahead of its tenth of the time |
| Word of a commit | The leader held it for the next append | Not while a command waits for it |

These were measured only together.

## Wrong guesses

| Guess | What showed it | Now |
|---|---|---|
| `show` can count the leader's credit as free, so that nobody sees the change | The simulation: a count of 22 showed 22 free with 11 served | It is outstanding, as it was |
| Every share can have credit from its first read | A test that kills every process. Counts of 10 that nobody was reading lost units. Another was served without a majority, as the window allows | A share needs 24 requests, less one a second. Credit ends soon after the last reader hangs up |
| Credit can be half of what is left after the request | The story of a job with one failure's margin ran out | The request is within that half |
| A home with a tight count can take half of the credit as spare units | 4.5% of reads on on-demand mirrors waited for a commit | It takes only what is beyond 24, as a hopping leaf does |

All of a small count as credit was rejected on paper. The last burst of an exact count would not wait, but one power cut could take the whole count.

Two more showed after the figures below were taken:

- **Credit could idle for 20 s.** The independent fault check failed five runs of six, as it expects all of an idle leaf's units back in 10 s. Credit now idles for 8 s, and those five seeds pass with the check unchanged. That is not yet 10 s in every case: two of the budget's random histories still find 48 units out at 11 s, so they keep their look at 24. By reading, a line's own return renews its leaf's credit.
- **Every new record that is not pooled is a reader.** A team's capability got 48 units that nobody could spend, and the simulation saw them forfeited. It now gets none.

## Figures

Old is 94fd577d with the new lab. New also has the other work of this release up to a2c3d6e9. They ran in turn on 32 idle cores, with 2 ms added to each sync, which then took 2.9. Waits are p99s in ms, one for each run.

| | Old | New | Plain | Target |
|---|---|---|---|---|
| `short-jobs`: reads after the first burst | 30, 34, 39 | 5.8, 4.1, 4.4 | 2.0, 1.7, 2.1 | Twice plain. **Missed:** 3.0, 2.4, 2.1 |
| Its first read, from the call to `delegate` | 82, 76, 84 | 19, 14, 15 | | 10. **Missed** |
| Of that, after the delegation | 74, 68, 78 | 8.7, 6.4, 6.7 | | |
| Its reads that waited for the log | 53% | 0.00% | | |
| With syncs of 20 ms: after the delegation | 88 | 9.0, 7.8, 8.5 | | Met, but later reads had 25, probably those that fell due during the delegation |
| With a confirmation: from the call | | 22 | | |
| `light-readers`: all reads | 8.7 | 2.9 | 1.1, in an earlier run | |
| `short-jobs-on-mirrors`: after the first burst | 8.7, 9.0, 8.7 | 8.1, 7.6, 7.6 | 1.6, 1.5, 1.7 | **Missed.** See below |
| `peak` | 4.1, 4.2, 4.7 | 6.4, 6.8, 4.1 | 3.8, 4.0, 4.4 | 1.2 times. **Missed twice** |
| `faults/leader-and-peer`: late | 0 | 0.06% | | 0.1% |

The two bad runs of `peak` are not traced. Under 0.05% of their reads waited for the log. The sandbox waited four times as long for its host's processors in those two rounds as in the third. An earlier run, with no other work of this release, had 4.6 against 3.9.

On on-demand mirrors 3.7% of reads still waited for the log, so the last wrong guess above explained little. Those mirrors also keep partial copies, and a run was enrolled only for the paths of its copy. It is now enrolled for the whole share, as a mirror with no copy always was. **That was tested, and not timed.**

## What stands in the way

The slowest 1% of `short-jobs` spent 5.2 ms on the delegation, 2.0 on routes, 1.1 on units and 1.1 on all else.

- **A delegation takes two syncs.** At 1,000 commands a second the disk is always syncing, so an entry waits for one sync to end and then for its own. Two are 5.8 ms, and the seven round trips of the first table about 3.2 more. So 10 ms at p99 needs syncs that overlap. The log's format rules those out: it tells damage from a torn write by there being only one frame in flight. No second design was built.
- **Every burst of a tight count asks the leader.** That costs 0.6 ms at the median and 1.8 at p99, which is a plain server's whole p99. Spare units would hide it, but a count of 50 has none to leave at the wrong peer.
- **The cold start at full size is untouched** but for one question less for each pair of a mirror and its source. Its capabilities are made in bulk, and its first refills still go through the log.

Commands beyond the 18th in flight are now spaced out, where they waited for a slot. With syncs of 20 ms the p99 of all reads was 43 ms before that, in one run, and 39 in three after.

## The independent fault check

Runs of 75 s on release builds, each on four cores.

| Seed | Profile | On 198bfacb | After the two changes above, and one to `status` | Worst leak |
|---|---|---|---|---|
| 2101 | `credit` | Credit still out; [two leaders in `status`](bugs/deposed-leader-shows-the-next-term.md) | Passed | 51 |
| 2102 | `together` | Credit still out | Passed | 12 |
| 2103 | `whole` | Passed | Not run | 49 |
| 2104 | `follow` | Credit still out; 2 of 72 calm first reads late, at a load of 77 | Passed | 41 |
| 2105 | `on-demand` | Credit still out | Passed | 48 |
| 2106 | `resting` | Credit still out | Passed | 30 |
| 2107 | The studio's | Passed | Not run | 27 |

The two late first reads were not traced. The controls with planted bugs were not played.
