# The second audit

**Partly replaced.** It audited vouchers, which [were deleted](why-vouchers-went.md).

It covers what came after 582f176. It was checked in five passes. The first found a
missed refill bound. The second played 21 runs, which all pass, and found two faults by reading and one in a run's record. The third
played 14 at 0ec9f82: 13 pass, and `laptops` missed the refill bound again on seed 1. The fourth played the same 14 at eb2686a,
which has the fix. All pass, but it found a stall at distant peers. The fifth played seven on the final code, 448a7b8. **All seven pass and the stall is
fixed. Two things are open: home links miss the bound if settling time or far peers count, and a distant peer whose replies leave slowly can again gather 48
units of a window.** No safety check failed in any run.

## What is promised, and what presses it

| Promise | Pressed by |
|---|---|
| The [five promises](../docs/promises.md) | Every scenario's checks, and the simulation |
| Vouchers leave the window as it is, and each is honoured once | `hopping`, and every other scenario but `laptops`: 138,440 were honoured on the final code. Only the simulation replays, alters and hoards them |
| Forged vouchers go only so far | Reading, and the trial below. No scenario or seed has a peer that forges |
| A follower of three applies only what is committed | Every run has three grantors. `hopping` kills the leader just after a revocation, and brings back an old disk |
| A busy peer's move to another grantor loses and repeats nothing | Reading, and `count_bound` and `not_stranded` wherever peers were busy. Reports do not count the moves |
| Long reads on a second connection are counted and verified like others | `count_bound` and `bytes_match` with mixed sizes. Reports do not count those connections |
| A restored backup gives nobody access | Nothing here. No scenario or seed restores one |

## The first pass, at 32b4725

These are the results, on seed 1. `studio`, `refill-storm`, `deep-tree`, `fan-out` (leak 16), `hostile` and
`hopping` passed. **`laptops` failed `refill_wait`, with 573 ms.** In 19 diagnostic runs, the unchanged build failed 3 of 4, and a
build without rings 0 of 4. No safety check failed. 238ee08 is the fix: units are carried only between near peers.

It also found that forged vouchers could go many windows far, which c0b9139 caps, and that three checks are looser than at 582f176:

| Check | How it is looser |
|---|---|
| `Ledger::check` | A line may wait beside a remainder of up to 31 units, and holdings are summed over a ring |
| The crowding unit test | The queue that nobody may leave went from 20 ms to 5 ms, with the threshold |
| `plant.py` | A bug also counts as caught if only the ring histories catch it |

## Runs at 238ee08

`scripts/fault-scenarios.py SEED NAME`, once each and one at a time, on a release build and a virtual machine with 32 AMD EPYC
cores. Other work used the machine between runs: "Load" is the load average just before. The generator was at most 1.6 ms late at p99.
Times are in ms. "Missed" excuses no settling time, and nor does the p99 in brackets. "Most with no majority" is the most reads
that one leaf got from such peers.

| Scenario | Seed | Result | Reads/s | Missed | Refills/s | Refill p99 | Leak: a leaf, all | Most with no majority | Units lost | Vouchers | Load |
|---|---|---|---|---|---|---|---|---|---|---|---|
| studio | 1 | pass | 29,981 | 0 | 1,623 | 2.5 (2.5) | 0, 0 | - | 0 | 48,247 | 36 |
| studio | 2 | pass | 28,194 | 0 | 1,506 | 2.6 (2.6) | 0, 0 | - | 0 | 43,670 | 11 |
| refill-storm | 1 | pass | 130,274 | 0 | 124,380 | 3.5 (3.5) | 0, 0 | - | 0 | 5,371 | 20 |
| refill-storm | 2 | pass | 138,413 | 0 | 132,169 | 3.6 (3.6) | 0, 0 | - | 0 | 4,753 | 10 |
| deep-tree | 1 | pass | 15,169 | 9 | 3,306 | 2.5 (3.4) | 0, 0 | 41 | 825 | 18,258 | 8 |
| deep-tree | 2 | pass | 14,152 | 10 | 3,220 | 2.6 (4.0) | 0, 0 | 44 | 527 | 16,724 | 12 |
| fan-out | 1 | pass | 22,425 | 0 | 6,135 | 3.3 (3.4) | 14, 152 | 26 | 0 | 16,939 | 11 |
| fan-out | 2 | pass | 23,377 | 0 | 6,656 | 3.0 (3.3) | 10, 79 | 22 | 0 | 19,459 | 11 |
| hostile | 1 | pass | 7,542 | 0 | 2,431 | 2.6 (2.6) | 8, 14 | 32 | 0 | 4,940 | 12 |
| hostile | 2 | pass | 7,038 | 0 | 2,509 | 2.6 (2.8) | 11, 15 | 37 | 0 | 5,850 | 17 |
| laptops | 1 | pass | 723 | 35 | 175 | 113 (319) | 0, 0 | - | 0 | 0 | 7 |
| laptops | 2 | pass | 722 | 113 | 176 | 193 (401) | 0, 0 | - | 0 | 0 | 6 |
| laptops | 3 | pass | 749 | 48 | 180 | 117 (401) | 0, 0 | - | 0 | 0 | 6 |
| hopping | 1 | pass | 17,061 | 2,824 | 1,839 | 3.0 (24.1) | 4, 10 | 45 | 135 | 49,425 | 9 |
| hopping | 2 | pass | 16,285 | 88 | 1,786 | 2.9 (15.1) | 16, 43 | 40 | 156 | 44,388 | 9 |
| hopping | 3 | pass | 16,786 | 66 | 1,875 | 2.8 (17.9) | 16, 83 | 43 | 109 | 47,095 | 16 |

## Runs after the fixes

The columns are as above. ac2c711 has the first two fixes below, and 0ec9f82 the third.

| Commit | Scenario | Seed | Result | Reads/s | Missed | Refills/s | Refill p99 | Leak: a leaf, all | Most with no majority | Units lost | Vouchers | Load |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| ac2c711 | deep-tree | 1 | pass | 15,174 | 10 | 3,323 | 2.6 (3.5) | 0, 0 | 43 | 688 | 18,111 | 11 |
| ac2c711 | fan-out | 1 | pass | 22,435 | 0 | 6,359 | 3.1 (3.6) | 14, 129 | 20 | 0 | 17,049 | 8 |
| ac2c711 | laptops | 1 | pass | 720 | 503 | 186 | 100 (418) | 0, 0 | - | 0 | 0 | 23 |
| ac2c711 | hopping | 1 | pass | 17,076 | 2,528 | 1,863 | 3.1 (25.1) | 20, 37 | 45 | 188 | 49,338 | 23 |
| 0ec9f82 | hopping | 1 | pass | 17,168 | 49 | 1,850 | 3.1 (23.0) | 20, 37 | 43 | 142 | 49,269 | 11 |

The simulation's seeds 0 to 11,999 ran in a release build at 238ee08 (1,104,383 faults) and at ac2c711 (1,103,859). None failed,
and both times the most that a leaf got after a revocation was 63.

## Runs at 0ec9f82

`scripts/fault-scenarios.py 1` and then `4`, at fc96152, whose `crates/` and `src/` are those of 0ec9f82. Seed 4 is new. Each ran once, on the
same machine, otherwise idle, so "Load" is what the work before had left. The generator was at most 2.2 ms late at p99, and no check was void.

| Scenario | Seed | Result | Reads/s | Missed | Refills/s | Refill p99 | Leak: a leaf, all | Most with no majority | Units lost | Vouchers | Load |
|---|---|---|---|---|---|---|---|---|---|---|---|
| studio | 1 | pass | 29,980 | 0 | 1,621 | 2.5 (2.5) | 0, 0 | - | 0 | 47,633 | 14 |
| studio | 4 | pass | 29,267 | 0 | 1,594 | 2.4 (2.4) | 0, 0 | - | 0 | 47,234 | 5 |
| refill-storm | 1 | pass | 130,268 | 0 | 125,183 | 5.5 (5.5) | 0, 0 | - | 0 | 5,341 | 12 |
| refill-storm | 4 | pass | 149,138 | 0 | 143,345 | 46.1 (46.1) | 0, 0 | - | 0 | 4,461 | 4 |
| deep-tree | 1 | pass | 15,171 | 0 | 3,344 | 3.0 (4.5) | 0, 0 | 41 | 729 | 17,999 | 15 |
| deep-tree | 4 | pass | 14,473 | 0 | 3,323 | 2.8 (3.1) | 0, 0 | 37 | 939 | 17,128 | 12 |
| fan-out | 1 | pass | 22,430 | 0 | 6,231 | 3.4 (6.0) | 14, 125 | 30 | 0 | 16,826 | 13 |
| fan-out | 4 | pass | 22,704 | 0 | 6,355 | 3.3 (5.0) | 16, 180 | 16 | 0 | 17,473 | 13 |
| hostile | 1 | pass | 7,542 | 0 | 2,453 | 3.0 (3.0) | 15, 19 | 30 | 0 | 4,938 | 14 |
| hostile | 4 | pass | 7,574 | 0 | 2,365 | 3.1 (3.1) | 6, 9 | 29 | 0 | 5,960 | 13 |
| laptops | 1 | **fail** | 726 | 8 | 183 | 287 (451) | 0, 0 | - | 0 | 0 | 11 |
| laptops | 4 | pass | 740 | 116 | 175 | 113 (352) | 0, 0 | - | 0 | 0 | 12 |
| hopping | 1 | pass | 17,165 | 58 | 1,844 | 3.3 (28.2) | 18, 28 | 39 | 174 | 49,418 | 3 |
| hopping | 4 | pass | 17,791 | 22 | 2,034 | 3.4 (28.2) | 10, 19 | 37 | 141 | 49,849 | 5 |

`cargo run -p countdown-sim --example simulate 0 12000`, a debug build, played 1,103,874 faults. No seed failed, and the most that a leaf got
after a revocation was 63.

## Runs at eb2686a

The same two commands at 18e6ee4, whose `crates/` and `src/` are those of eb2686a. The seven scenarios and the checker are as at 0ec9f82. Each ran once, on the
same machine, while a test run was pinned to two of its cores. No check was void. The storm on seed 4 carries a timing doubt, as its generator was 9.5 ms
late at p99. In the other runs it was at most 3.5 ms late.

| Scenario | Seed | Result | Reads/s | Missed | Refills/s | Refill p99 | Leak: a leaf, all | Most with no majority | Units lost | Vouchers | Load |
|---|---|---|---|---|---|---|---|---|---|---|---|
| studio | 1 | pass | 29,981 | 0 | 1,665 | 5.0 (5.0) | 0, 0 | - | 0 | 46,905 | 12 |
| studio | 4 | pass | 29,267 | 0 | 1,611 | 3.0 (3.0) | 0, 0 | - | 0 | 46,526 | 9 |
| refill-storm | 1 | pass | 130,231 | 0 | 124,515 | 12.0 (12.0) | 0, 0 | - | 0 | 5,104 | 12 |
| refill-storm | 4 | pass | 149,000 | 0 | 141,031 | 22.0 (22.0) | 0, 0 | - | 0 | 4,419 | 10 |
| deep-tree | 1 | pass | 15,173 | 4 | 3,349 | 4.5 (7.3) | 0, 0 | 44 | 711 | 17,491 | 18 |
| deep-tree | 4 | pass | 14,476 | 9 | 3,366 | 3.9 (22.0) | 0, 0 | 46 | 850 | 16,630 | 24 |
| fan-out | 1 | pass | 22,443 | 206 | 6,253 | 5.5 (104) | 15, 132 | 23 | 0 | 16,040 | 17 |
| fan-out | 4 | pass | 22,703 | 0 | 6,541 | 5.2 (10.0) | 15, 89 | 20 | 0 | 16,820 | 22 |
| hostile | 1 | pass | 7,542 | 0 | 2,535 | 4.7 (4.5) | 15, 32 | 33 | 0 | 4,660 | 22 |
| hostile | 4 | pass | 7,575 | 0 | 2,380 | 4.7 (4.7) | 6, 16 | 25 | 0 | 5,786 | 25 |
| laptops | 1 | pass | 724 | 11 | 182 | 121 (352) | 0, 0 | - | 0 | 0 | 17 |
| laptops | 4 | pass | 741 | 34 | 173 | 129 (287) | 0, 0 | - | 0 | 0 | 20 |
| hopping | 1 | pass | 17,166 | 74 | 1,946 | 5.5 (46.1) | 16, 40 | 39 | 186 | 48,017 | 9 |
| hopping | 4 | pass | 17,792 | 34 | 1,995 | 4.2 (33.8) | 24, 41 | 43 | 163 | 49,071 | 9 |

The same sweep of the simulation, a debug build, played 1,103,790 faults. No seed failed, and the most that a leaf got after a revocation was 63.

## Runs on the final code

`scripts/fault-scenarios.py 1` at 448a7b8, once, on the same machine, with the same scenarios and checker. Other work on it was not recorded. No check was void, no run
carries a timing doubt, and the generator was at most 3.7 ms late at p99. This check did not play seed 4 or the simulation.

| Scenario | Seed | Result | Reads/s | Missed | Refills/s | Refill p99 | Leak: a leaf, all | Most with no majority | Units lost | Vouchers | Load |
|---|---|---|---|---|---|---|---|---|---|---|---|
| studio | 1 | pass | 29,981 | 0 | 1,659 | 3.4 (3.4) | 0, 0 | - | 0 | 46,790 | 12 |
| refill-storm | 1 | pass | 130,270 | 0 | 124,619 | 12.0 (12.0) | 0, 0 | - | 0 | 5,184 | 10 |
| deep-tree | 1 | pass | 15,174 | 4 | 3,323 | 3.9 (9.0) | 0, 0 | 37 | 659 | 17,918 | 17 |
| fan-out | 1 | pass | 22,435 | 0 | 6,289 | 23.0 (46.1) | 15, 118 | 33 | 0 | 16,428 | 16 |
| hostile | 1 | pass | 7,542 | 0 | 2,523 | 4.5 (4.5) | 21, 29 | 33 | 0 | 4,663 | 17 |
| laptops | 1 | pass | 724 | 131 | 183 | 113 (352) | 0, 0 | - | 0 | 0 | 14 |
| hopping | 1 | pass | 17,167 | 70 | 1,882 | 24.1 (46.1) | 16, 33 | 43 | 149 | 47,457 | 7 |

Three results are worse than on the same seed at eb2686a. Each is from one run, and no cause was traced:

- In `laptops`, far peers' refills took 3,342 ms at p99, against 1,868.
- `laptops` missed 131 reads, against 11, all in settling time. The p99 of all its reads was 3,539 ms, against 1,802.
- Refills in `fan-out` and `hopping` took 23 and 24 ms at p99, against 5.5.

## Findings

**At eb2686a, 8 unsent replies at a distant peer stalled the leaf's other reads. 448a7b8 fixes it.** Found by reading. `Line::room` fell to zero once those replies
stopped leaving, so the line asked for nothing, however empty the window. It is now at least 2. A trial with the real `Budget` and `Ledger` held replies unsent, and then made one more read:

| Round trip, ms | Unsent replies | The next read at eb2686a | At 448a7b8 |
|---|---|---|---|
| 40 | 7, 8 or 47 | Gets a unit after 40 ms | The same |
| 200 | 7 | Gets a unit after 200 ms | The same |
| 200 | 8 | Is refused after 8 s as `WindowHeld`, with 8 of 64 units out | Gets a unit after 200 ms |
| 200 | 9, 30, 46 or 47 | Not tried | Gets a unit after 200 ms |
| 40 or 200 | 48 | Not tried | Is refused after 8 s as `WindowHeld`, naming no peer |

So near and distant peers now stop at the same 48, the most that one peer may hold. It was not tried over real connections. The change only alters what a line asks for, and reading
found no way from it to a breach of promises 1, 2, 3 or 5.

**A distant peer whose replies leave slowly can again gather 48 units. It is open.** The line always asks for 2 more, so its unsent replies grow whenever fewer than 2 leave in a round trip. That is
the hoarding that eb2686a was meant to stop, though it now takes seconds. The same trial ran for 20 s with 600 waiting reads and a round trip of 200 ms:

| Replies that leave each second | Most unsent | Reached after |
|---|---|---|
| 0 | 48 | 4.2 s |
| 2.5 | 48 | 5.8 s |
| 5 | 47 | 8.2 s |
| 10 | 9 | 0.6 s |
| 30 | 8 | 0.2 s |

**Far peers' refills waited about twice as long at p99 at eb2686a as before it.** `refill_wait` does not judge them. In `laptops` they went from 901 to 1,868 ms on seed 1, and from
1,278 to 2,425 on seed 4. Each figure is from one run, of 195 to 355 refills, timed from the oldest waiting read. The p99 of all reads did not rise: 1,933 to 1,802 ms, and 3,998 to 3,211.

**A peer that was once near is never taken for distant.** Found by reading. The pacer keeps the quickest commit of the whole run, so a laptop that travels without a restart
takes 48 units as before.

**`fan-out` missed 206 reads on seed 1 at eb2686a**, where its five earlier runs in these tables missed none. All fell in the half second in which the three crashed grantors came back, which is settling
time, and 194 were refused for want of a majority. The cause was not traced.

**At 0ec9f82, `laptops` failed `refill_wait` on seed 1, with 287 ms against 200. It passes at eb2686a with 121, and on the final code with 113.** [Distant peers](distant-peers.md) has the cause and the fix. Three passes
do not show that it is gone, as the code before also passed most runs. Every other check of the failed run passed, and its report shows this:

- The run is valid. The generator was 0.2 ms late at p99, and the whole run used 0.7 cores.
- The peer processes honoured no voucher, so it does not look like the failure at 32b4725.
- It was not one stall. Refills of over 200 ms fall in every stretch between the grantors' faults, as they do in the runs that pass. The timeline that shows this includes far and waking peers.
- The check judged 2,369 refills of 5,877, so 24 slow ones decide it. Over all of them the p99 was 451 ms, and 319 to 418 in the five passes from 238ee08 to 0ec9f82.

So the slow tail is in every run, and the verdict turns on how much of it falls in settling time. The same seed gave 113 and 100 ms before. The one change between,
0ec9f82, acts only on reads that are refused for want of a majority.

**The storm's refills took 46 ms at p99 on seed 4 at 0ec9f82**, where its three runs before took 3.5 to 5.5. That is within the bound. Three quarter-seconds had a p99 of 41 to 98 ms, and
the rest after the warm-up at most 16. It is the heaviest run, at 143,000 refills a second on 22 cores. The cause was not traced. At eb2686a that seed took 22 ms.

**A failed sync was forgotten.** Found by reading. After a failed `fdatasync`, Linux keeps the pages readable and takes them for
written. The grantor opened its log again, found the frame, synced to no effect, and could then acknowledge entries that were not on
its disk. The simulated drive's syncs did not fail. 14f0dae writes the last frame again, and makes them fail. No real disk was made to fail.

**Forged vouchers could be repeated on each new leaf.** The cap in `line.rs` is as documented: a seat honours at most 64 units beyond
the reads that the ledger has answered. But the ledger books no more than the window, so the excess is never charged or shown, and it barred
only the one leaf. A trial used the real `Budget` and `Ledger`, a count of 1,000, 12 pooled leaves, and two honest seats that were handed
forged vouchers of 64:

| Ledger | The leaves get their seats | Served | Booked |
|---|---|---|---|
| 238ee08 | One after another | 1,536 | 576 |
| f033dbc, which bars the grant's tree | One after another | 128 | 48 |
| f033dbc | All before the first forgery | 1,536 | 576 |

So rings that already stand can each still be used once. [The promises](../docs/promises.md#what-they-do-not-cover) say so.

**A read gave up after three peers without a majority, though another copy could serve.** In `hopping` on seed 1, 2,787 entitled
reads were refused so while 8 of 32 peers were cut off, and 2,462 at ac2c711. Both runs pass, as `entitled_served` allows 1%. At
0ec9f82, which tries further mirrors, there were none.

**Not changed:**

- 5e930fb changes what a log entry of format 2 does, and 2b1d0fe a frame between grantors, with no new version. No build of format 2 had been released.
- Since 5e930fb a parked line asks again after about 250 ms, 750 ms and 1.75 s. If a push to it is lost after the second, its read is refused at 1.5 s.
- A peer roams to any grantor within twice its present round trip plus 2 ms, so it may go from 20 ms to 42.
- A stopped store's `Log` still indexes the appends that it drops, so its report to a recovering member may name entries that it never
  stored. The copy is then declined and starts over, and its own recovery fails at the witness. Reading found no way from there to a wrong vote, acknowledgment or apply.

Of the tests changed in 5e930fb, db1b65f and aff587f to 238ee08, only the crowding test is looser. 2b1d0fe removes one test, with the code that it tested.

## What a pass does not show

- **Promise 4's 200 ms does not hold on home links.** Settling time excuses about three fifths of the refills there. Counting them, all nine runs of
  `laptops` here since 238ee08 miss the bound, at 287 to 451 ms, and the one on the final code at 352. Without them one failed before the fix, and seed 2 was within 8 ms of failing.
- **`laptops` judges under a third of its reads.** At ac2c711 it missed 503, or 2% of the entitled reads, and 4 of them counted. 430 were late, and the cause was not traced.
  The same seed missed 35 at 238ee08, 8 at 0ec9f82, 11 at eb2686a, and 131 on the final code.
- **`laptops` passes with no voucher**, so it shows nothing of rings on slow links. Its count leaves out peers that run inside the lab. A peer that is near and sleeps is not played.
- **Warm-up is left out.** Counting it, the storm's first reads took 434 and 573 ms at p99, 819 and 705 at 0ec9f82, and up to 1,114 at eb2686a. Only the studio and the storm gave `refill_wait` any first reads to judge.
- **Real runs stay below 64**: 24 after a revocation, and 46 with no majority. Only the simulation comes near the bound.
- **`leak_bound` counts only reads sent after the acknowledgment.** Earlier ones may end much later. In `laptops` on seed 4 at 0ec9f82, 19 ended after a receipt of 18, the last
  18.8 s after it. Replies already handed to the network would explain that, but the clients' record cannot show when they were. The simulation counts at the peer.
- **`no_reuse` sees a reuse only where no refill was possible.** At eb2686a that was so for 3,358 revoked leaves, and never for want of a majority.
- **`not_stranded` is loose.** At eb2686a it allowed 156,672 lost units, and 1,910 were lost.
- **A release build lacks the Raft library's assertions**, one of which found the stale entry of 1c1ffce. Only the last two sweeps of the simulation had them.
- **All runs were on one machine**, where a crash keeps unsynced writes. No scenario fills a disk, lists a folder or jumps a clock.
