# The tenth audit

Since the [ninth audit](ninth-audit.md), recovery, elections, the order of checks and the scheduler's bounds have changed.
A model that wrote none of that played the same checker against the release programs of 08e4de0f, with new seeds and no limit changed. No run was played twice.

**No run broke a promise of safety, and 12 of 13 passed every check.** One failed a check of waits. The lab's `studio` scenario was void, so it shows nothing about refills.

## The runs

They ran one at a time on six cores, beside which the machine's load reached 200. Records were judged on the same cores at idle priority. The first four had 40 s of faults, and the rest 30 s.
`replace` and `power` had a full log, and `power` had syncs of 10 ms. Hands are the faults played at once. Calm begins 2 s after a fault, and late is over 200 ms.

| Seed | Profile | Grantors | Hands | Faults | Served | Receipts | Worst leak | Late in calm | Failed checks |
|---|---|---|---|---|---|---|---|---|---|
| 10701 | `whole` | 3 | 2 | 30 | 248,599 | 210 | 47 | 0 of 8,400 | `calls_end` |
| 10702 | `relays` | 3 | 1 | 14 | 224,581 | 291 | 1 | 0 of 10,214 | None |
| 10703 | `follow` | 5 | 4 | 55 | 288,523 | 285 | 48 | 0 of 9,179 | None |
| 10704 | `lagging` | 3 | 1 | 9 | 274,424 | 288 | 1 | 0 of 9,065 | None |
| 10706 | `replace` | 3 | 3 | 20 | 175,215 | 106 | 1 | 0 of 8,168 | None |
| 10707 | `power` | 5 | 3 | 18 | 232,808 | 134 | 0 | 0 of 9,646 | None |
| 10708 | `old-home` | 3 | 3 | 40 | 252,947 | 209 | 1 | 0 of 7,877 | None |
| 10709 | `replace-credit` | 3 | 4 | 53 | 192,975 | 199 | 17 | 0 of 7,949 | None |
| 10710 | `blows` | 3 | 2 | 8 | 193,472 | 174 | 0 | 0 of 15,905 | None |
| 10711 | `peer-disks` | 3 | 3 | 20 | 181,237 | 184 | 38 | 0 of 15,289 | None |
| 10712 | `slow-leader` | 3 | 1 | 31 | 181,791 | 195 | 0 | 0 of 7,955 | None |
| 10713 | `credit` | 3 | 4 | 43 | 247,239 | 188 | 38 | 0 of 8,293 | None |
| 10714 | `sweeps` | 3 | 3 | 19 | 212,319 | 174 | 26 | 0 of 11,853 | None |

The 13 runs had 360 faults, 2,906,130 served reads and 2,637 receipts. The worst leak was 48 of the 64 allowed, or 62 with replies that may have been on their way. At most 62 reads of a leaf were served without a majority.
In calm, 0 of 129,793 steady reads were late. During faults the longest wait of a steady read that was owed was 1,063 ms with every peer in reach, and 1,063 ms with one away.

**In 10701, 32 reads were refused only after 10.2 to 10.4 s**, where the check allows 10 s and the manual says "about 10 s". They were one client's direct reads, under three leaves, and ended together as `NoPeer`.
They began just as the clients lost two on-demand mirrors for 4.8 s. Packets were then being lost until 3.3 s before the refusal. The cause was not traced, and it is not known whether it is new. It is not mended, and has no expected failure.

**`countdown-lab run scenarios/studio.toml` (seed 10705) was void, and exited with 1.** On the same six cores, at a load of about 110, its load generator ran 3.1 s late at p99.
95% of 489,433 reads were late or refused, so `refill_wait` and `entitled_served` were void. Refills took 104 ms at p99. The other nine checks passed, though three of them were not exercised.
Served reads fell from 21,411 a second to under 1,000, while over 18,000 were still sent. The run cannot tell a lack of cores from a fault in the scheduler's new bounds, as no older build was played beside it.

## What is promised

[The page](../docs/promises.md) was rewritten. Against bb3d7ca1, its five promises have the same meaning and the same numbers.

| Promise | Checked here by |
|---|---|
| 1. A revocation is never undone, also across changes of grantors and old disks | `revocation_stays`, `ack_needs_majority`, `ack_needs_sync` |
| 2. At most 64 operations of a leaf follow it, and no more than the receipt says | `leak_64`, `receipt_bound`, `receipt_names_peers`, `fence_bound` |
| 3. No count is passed, and no unit is reused | `count_bound`, `no_reuse`, `served_figure`, `ledger_equation` |
| 4. Without a majority, a read with no unit is refused | `refuse_without_majority` |
| 4. Refills take at most 200 ms at p99 | `refill_200ms`, **in calm only**. During faults, `no_stall` allows seconds |
| 5. Every byte matches a root that the capability has named | `bytes_match`, `versions_named` |
| Only the holder reads, within its paths | `scope_holds` |
| A failed peer's forfeit is bounded, and other units return | `forfeit_bound`, `not_stranded`, `resting_returns` |
| A removed mirror gets at most 64 more reads from each peer | `dismissed_64` |
| No clock takes part | In part: calendars jump in `whole`, and monotonic clocks do not |
| All five hold for writes; the bounds on bytes in flight; what a lying mirror or a flood can do; TLS and invitations | Not checked |

Three statements changed beyond their wording:

- "A request that fails costs nothing" became "a request that a peer refuses". That promises less, but the old page also said that a lost reply is charged.
- `--witness-gone` is now named among the options that can break a promise.
- The page no longer says that reads may use up their reserves while nothing can commit, as with full disks. No revocation is acknowledged then, so promise 2 is untouched.

## Changed tests, read a second time

These are the tests with lines changed or removed from bb3d7ca1 to 4c3dd3cf. They were read, and not run.

| Test | As strict? |
|---|---|
| An artist shares from home | **No.** The laptop had to serve nothing of the second fetch. Now it may serve any fetch that took over 50 ms, and one clean fetch is enough. A failover is newly tested |
| A read does not wait for a mirror's stuck copy | **No.** One success in four tries is enough, where there was one try. A bug that shows only sometimes can pass |
| The simulation's operator adds a lost member again | **Not shown.** It now helps a member that has no ledger, where it waited for one to report trouble. So a missing report would pass. It still helps only those that cannot find the others |
| A file keeps its inode, for its script | **No.** The test holds the file open, and the script did not. It adds more changes of names |
| A majority with a newcomer, for its script | For the cause, stricter: two replacements, snapshots and a revocation. It has no real processes, nor the script's limit of 8 s |
| A member that was left behind | The same assertions, now only for grantors without introductions, as 0.5 added them. The test above covers the others |
| An open file outlasts a rename, for its script | For the cause, yes. It no longer reads before the rename, so a peer that closes and reopens the file is not covered |
| A crowded mount; a lost file; a member's mount after a renewal, each for its script | Stricter. The member's mount must now work at once |
| A folder undoes its edit after a holder's `get`, for its script | Yes |
| A very slow disk; a follower elected while catching up; a million devices; a download resumed after a portal's kill | Stricter: expected failures must now pass, with the same assertions |
| Shots whose copies are all dead | Stricter: it must pass, on two seeds, with the same limit |
| Checks go to each grantor in turn | Yes, exact under the new rule |
| `run --output` and stray processes | Stricter for a daemon. Named helpers are a new exception |
| Pauses before calling a relay again | Stricter |
| A mirror with a tiny cache | Yes. Only its grants come earlier |
| The pinned digest of format 7 | Yes, as the format is unreleased |
| The anchors of two planted bugs; a dropped trace; a prune after an offer; the set-ups of the budget's, fleet's and scheduler's stories | Yes. No assertion changed |

## Not covered

**Code after 08e4de0f: main has since changed the client's `operation/mod.rs` and `pipeline/forecast.rs`.** Profiles that are not in the table. Separate machines, delay on links, writes, teams, portals, upgrades and full disks.
No fault was written for the new code, so the runs do not show that a member ever needed a newcomer's introduction. The self-test caught 83 of 83 doctored records, but no control with a planted bug was played.
