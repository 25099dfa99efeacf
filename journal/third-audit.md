# The third audit

Two things changed that the promises rest on. The leader now answers near peers from memory, out of committed credit, and
recovery has a new rule for groups whose members change. The lab has never changed members, and its checker grew up with
the product. So this audit has a recorder and a judge of its own: [`scripts/fault-audit`](../testing/docs/verification.md#the-fault-audit).

**No run broke one of the five promises. One sentence of the manual, on what a crash costs, was false.**

## What is promised, and what is checked

| Promise | Check of the record |
|---|---|
| 1. An acknowledged revocation is never undone: across crashes, changes of members, and one bad disk in 3 or two in 5, a removed member's included | A repeat, after the round and again at the end, revokes nothing. `tree` shows it revoked. Readers keep asking under old capabilities |
| 2. At most 64 more for each leaf, and no more than the receipt states | Replies to requests sent after each receipt, by leaf and in sum. Repeated receipts count too |
| 3. Never more than the count; a crashed peer's units are not reused | Served replies by subtree, against the count and the top-ups asked for by then. Also against what the group has charged |
| 4. Refused without a majority | At most 64 for a leaf at peers that are cut off from a majority, and no receipt while there is none |
| 4. Refills within 200 ms at p99 | Not judged: the machine was overloaded |
| 5. Every byte matches | A checksum of each delivered range, against the original file |
| The units of a capability add up; outcomes stay distinct | The sum in `tree`. No read is refused as revoked, used up or missing unless that is so |
| Scopes, holders, limits on leaves | Left to the lab's `scope_holds` |

Three choices made the check sharp:

- **Slow readers.** A fast reader spends a cut-off leader's credit before the others can revoke. So some leaves read every
  10 to 45 ms, some rounds freeze the leader and its peers until the receipt is in, and a revoked leaf then asks every peer at once.
- **Comparing with the charge.** A unit that is spent and then freed breaks a count only if that count runs out, and forfeits
  can hide it even then. The comparison with `served + forfeited + outstanding` found more cases than the counts did, for all five planted bugs.
- **Packets dropped by the kernel**, by address and direction. The lab's cuts hold bytes in a proxy, where TCP never notices.

## Runs

Debug builds, on a 32-core virtual machine with a load of 55 to 100 from other work. Multiples of 3 have five grantors.
Each run adds and removes six members and moves two. It has 45 to 65 kills, 9 to 23 pauses, 9 to 22 cuts, 15 to 28 power-offs, and 4 to 7 bad disks.
There were 17 kinds of round for seeds 1 to 4, 18 up to seed 12, and then 19, so a seed's order is no longer the same.

| Seed | Code | Served | Receipts | Worst leak | Most without a majority | Counts met exactly | Read p99 and longest, ms |
|---|---|---|---|---|---|---|---|
| 1 | 0543e18 | 108,823 | 494 | 43 | 50 | 90 | 1,096; 6,917 |
| 2 | | 106,806 | 494 | 32 | 49 | 90 | 1,015; 6,491 |
| 3 | | 133,428 | 492 | 32 | 51 | 101 | 612; 7,006 |
| 4 | | 115,521 | 492 | 46 | 52 | 89 | 1,348; 6,678 |
| 5 | 3d5b149 | 184,521 | 524 | 45 | 51 | 100 | 268; 6,375 |
| 6 | | 138,682 | 524 | 38 | 51 | 96 | 409; 6,281 |
| 7 | | 137,063 | 526 | 47 | 49 | 99 | 190; 6,293 |
| 8 | 513b477 | 170,056 | 525 | 36 | 48 | 107 | 233; 6,570 |
| 9 | | 138,337 | 525 | 38 | 54 | 92 | 811; 6,446 |
| 10 | | 113,365 | 524 | 40 | 61 | 99 | 410; 6,615 |
| 12 | | 133,753 | 527 | 36 | 50 | 103 | 960; 7,008 |
| 14 | 0b1e194 | 164,752 | 555 | 39 | 49 | 98 | 950; 6,234 |
| 15 | | 209,823 | 551 | 44 | 50 | 101 | 468; 6,264 |

The waits include refusals, and reads aimed at paused peers. After its faults ended, a group was whole again within 1.6 s.
Seed 13 played only the round of clean stops, six times: it passed, and no unit was forfeited.

The six scenarios of `scenarios/short` passed every check on seed 1 at 3d5b149, and on seeds 2 and 3 at 513b477. The
full-size scenarios need an idle machine, and were not run.

## It can fail

Each check must fail on a doctored record at every start. These bugs were also planted in 0543e18, and each was caught on the first try, with seed 1.

| Planted bug | `--only` | What the record showed |
|---|---|---|
| A new leader frees the old one's credit without waiting for the peers | `leader_cut` | 34 reads after a receipt for 18; six counts passed |
| The leader advances credit that has not committed | `leader_cut` | 2,128 reads after a revocation; 2,129 without a majority |
| A new leader ignores the peers' claims | `leader_advances`, 3 times | One count passed; seven charged too little |
| Credit is freed, not forfeited, when an enrolled peer dies | The same | Two counts passed; six charged too little |
| A grantor trusts any disk | `bad_disks_meet` | Four revocations undone |

## What it found

**A crash can cost a leaf that never used the peer.** The manual said that a crash costs at most the window of each leaf
that the peer was serving. But a peer is enrolled for a whole share. If it dies just before or during a change of leader,
a planned one too, every busy leaf of that share loses its credit. Seeds 5 and 6 had 22 such leaves, which lost 5 to 40 units
each: one lost 39 of a count of 581. If the death is never proven, the credit stays in the window for good, and the receipt
names every suspect with the whole amount: 36 outstanding, held by two peers with 36 each. This is safe, and is the price of
advances, but it is a wider loss than before.

## The tests that changed with the code

Each was compared with its version at 8d05549.

| Tests | As strict? |
|---|---|
| Grantor, `serving` | No longer checked that each batch is answered once and in order: **restored**, within one leader's time. The rest is as strict or stricter |
| Grantor, `paused` | The stream of refills had moved from a follower to the leader: the follower's case is **restored**, with the one more round trip that it now takes. Early commit, taking turns and held-back grants are gone with their assertions |
| Grantor, `recovery` and `timing` | Yes. `recovery` is stricter, and `timing` only measures |
| Client, `failover` | Yes. The patient reader is gone, so a short pause now costs a second unit if a mirror answers |
| Command, `mirrors` | Two exits went from 7 to 6 by design, and `damage` covers 7. One then passed for any cause of 6: it now **checks the cause** |
| Command, `faults` | The bound of 64 left out the leader's credit: **restored** |
| Command, `awkward_inputs`, `slow_disk`, `hosts` | Yes. The first is stricter, the second has the new exit 1, and the third waits for the credit's return |
| Formats, `killed` | **No.** It no longer checks that no snapshot precedes the upgrade. The guard is still in the code, but a new leader upgrades at once, so the old assertion cannot hold. A lone grantor never gets as far as a ledger, so that test did not work either |
| Ledger | Yes, and the histories are stricter. What went belonged to rings, or to the rule that a removed device's name is never reused |
| Budget | Yes for safety. **Two limits on cost are looser**, since the new stock rule misses the old ones: 400 steady reads may take 50 batches, not 25, and 12 announced reads may leave 11 spare units, not none. An idle peer also has 10 s more to settle |

## What a pass does not show

- **Durability.** A kill keeps the page cache, so a missing sync would pass. The simulation and the storage tests cover that.
- **A real reboot.** A power-off deletes the runtime folder and keeps the boot id, so it never proves a peer dead.
- **Narrow races.** Faults land by the wall clock, and a receipt is timed when the command prints it. Most leaks are
  over by then: only 8 to 18 receipts in a run were followed by any read. A seed does not replay a run.
- **Speed, distance or size.** There are four peers on loopback, one share, one file, and logs too short for a snapshot.
- **Hostile peers, clock jumps, listings, the gateway and the mount.** Replies are counted by the client library's observer,
  and one that is lost with its connection is not counted.
- **Later code.** Run it again after any change to credit, claims or recovery.

## Again, with late advances and renouncing

Both came after the runs above, so the audit was repeated. **Every check passed in
all seven runs, each on its first try.** Debug builds, three or four runs side by side on ten cores. The two commits have the same product code.

| Seed | Code | Served | Receipts | Worst leak | Most without a majority | Counts met exactly | Read p99 and longest, ms |
|---|---|---|---|---|---|---|---|
| 21 | 474edc8 | 175,760 | 557 | 49 | 56 | 126 | 179; 6,270 |
| 22 | | 183,083 | 553 | 52 | 56 | 109 | 487; 6,370 |
| 23 | | 182,827 | 555 | 51 | 56 | 119 | 181; 6,426 |
| 24 | | 160,250 | 553 | 48 | 56 | 102 | 924; 6,377 |
| 28 | cd1e65e | 157,389 | 584 | 45 | 56 | 114 | 673; 6,429 |
| 29 | | 245,746 | 590 | 53 | 56 | 115 | 183; 6,345 |
| 30 | | 187,098 | 585 | 36 | 56 | 116 | 182; 6,290 |

The checks cover the five promises, but for promise 4's 200 ms. The faults had one gap: no round aimed at renouncing.
`deaf_peers_hear_late` is the twentieth, from seed 25 on. Peers stop hearing for 0.1 to 0.4 s, five times, and then get the
grants that they renounced. The sixth time the leader falls too. Played alone ten times, it passed on seeds 25 and 27.

| Planted bug | What that round showed |
|---|---|
| A peer reports a renunciation and does not book it | A stall in the first round: the peer stayed cut off. No check failed |
| The leader frees renounced grants that the peer can still use | One leaf in eight rounds was served 184 times and charged 182 |

So the round reaches the rule, but one play of it would probably miss a bug there. The models and the budget's stories are the sharper checks.

### More tests that changed with the code

| Test | As strict? |
|---|---|
| Simulation, the bound on forfeits | Wider by design, since a fallen leader's credit can be lost. But it allowed 64 where the manual says 48: **tightened**. Seeds 21000 to 21999 pass with that at cd1e65e. Ordering runs by process is right, since run ids reuse slots |
| Simulation, adding a lost member again | Stricter in faults: all founders but one may now go. Looser in recovery: a member whose roster cannot lead to all the others gets the documented `grantor add`. That happened 3 times in 400 seeds |
| Simulation, boot ids | Yes. Real machines never share one, and copies in containers still do |
| Grantor, a revocation in a flood | Yes. The ratio is the same, every sync now takes the longest time of before, and luck no longer decides |
| Ledger, a credit of 48 for 47 | Yes. It is still an equality, and the checks that nothing is advanced early are unchanged |
| Budget, a line tops up its stock | **No**, on cost alone: 400 steady reads may take 40 batches, where the last release allowed 25. Restoring it needs another stock rule |
| Command, `full_disk`, `slow_disk`, `mirrors` | Yes. Each checks one exact code and the cause, and `damage` checks exit 7 |
| Formats, `killed` | A unit test in the grantor's `raft/log.rs` now checks that no snapshot is written before the upgrade. That the snapshot task also waits, and so never meets this refusal, is not checked directly |

A cluster of the last release was also killed during reads and opened with the new build. Its revocation stood, old and delegated
grants read the right bytes, the 24 units on peers were forfeited, and the mirror was complete. It survived a second kill.
