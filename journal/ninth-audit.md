# The ninth audit

Since the [eighth audit](eighth-audit.md), homes borrow the window's last units, a dismissal stops lines, and mirrors are told to expect readers. Checks, recovery, snapshots, the scheduler and the mirror's store changed too.
Someone who wrote none of that played the same checker again, with no limit changed. That audit's [list of promises and checks](eighth-audit.md#what-is-promised) stands, except that a dismissed mirror is again held to 64 reads of a leaf. What it lists as not checked still is not.

**No run broke a promise of safety. All 27 runs on cores of their own passed every check**, in 22 profiles. **On busy cores, 11 of 12 runs failed checks of waits.**

The 39 runs had 1,304 faults, 9,380,255 served reads and 9,041 receipts. The worst leak was 60 of the 64 allowed, or 130 with replies that may have been on their way. At most 60 reads of a leaf were served without a majority.
A dismissed mirror served at most 48 in 20 dismissals, where it had served 597. The largest forfeit of a leaf at one peer was 1,008.

## New faults

| Profile | What it does | Evidence that it hit |
|---|---|---|
| `borrowing` | Leaves with three homes read in bursts. The homes miss a revocation, and are read dry | In 23 of 46 receipts the homes had over 48 units. Control 9616 counted 173 narrowings |
| `slow-leader` | The leader runs for a few ms at a time, peers lose only the leader, or an idle peer sits through an election | Only that they were played |
| `expected` | On-demand mirrors are told of readers that cannot reach them, and then fail | They had units of 104 of 120 such leaves |
| `stores` | A mirror's objects are swapped, cut short or deleted, or its records are cut short, while versions come | 226 damaged replies in 9636, and none delivered |

`ninth` mixes them. The self-test caught 83 of 83 doctored records. **Two of four controls were missed:**

| Planted bug | Seed | Cores | Result |
|---|---|---|---|
| An answer leaves out the stops of a dismissal | 9613 | Busy | Missed. So the busy run 9602 shows little |
| The same | 9614 | Own | `dismissed_64`, up to 534 |
| The ledger narrows a line to half of what its peer said | 9610 | Busy | Missed, and not tried again. The guess is that the next grant sets the allowance right at once |
| A home spends 20 where its allowance is 16 | 9616 | Own | `receipt_names_peers`, twice. A first try, 9615, broke as its program was not yet built |

## On six cores of their own

Build A is 5dc9688e in debug. B is 573c7135 and C is ac43f235, both in release without LTO. Hands are the faults played at once. Calm begins 2 s after a fault, and late is over 200 ms.
From 9626 on, records were judged on the same cores at idle priority, and two builds ended there. The machine's other cores were overloaded.

| Seed | Profile | Build | Grantors | Hands | Faults | Served | Receipts | Worst leak | Late in calm | Failed checks |
|---|---|---|---|---|---|---|---|---|---|---|
| 9503 | `lagging` | B | 5 | 1 | 11 | 340,517 | 289 | 1 | 0 of 8,803 | None |
| 9501 | `relays` | B | 3 | 4 | 46 | 190,131 | 356 | 36 | 0 of 9,257 | None |
| 9500 | `whole` | B | 5 | 3 | 55 | 385,230 | 339 | 28 | 0 of 11,144 | None |
| 9502 | `follow` | B | 3 | 2 | 39 | 379,187 | 330 | 41 | 0 of 9,662 | None |
| 9620 | `borrowing` | B | 3 | 1 | 24 | 587,511 | 283 | 60 | 0 of 15,902 | None |
| 9621 | `unpushed` | B | 5 | 1 | 30 | 284,290 | 290 | 47 | 0 of 12,849 | None |
| 9622 | `dismiss-unpushed` | B | 3 | 1 | 28 | 215,776 | 238 | 2 | 0 of 12,375 | None |
| 9623 | `forfeits` | B | 3 | 2 | 18 | 251,014 | 249 | 0 | 0 of 19,068 | None |
| 9624 | `replace` | B | 3 | 3 | 57 | 226,977 | 169 | 1 | 0 of 9,437 | None |
| 9625 | `sweeps` | B | 5 | 4 | 26 | 247,351 | 195 | 31 | 2 of 11,879 | None |
| 9626 | `slow-leader` | B | 3 | 1 | 45 | 240,856 | 249 | 20 | 0 of 9,802 | None |
| 9627 | `on-demand` | B | 3 | 2 | 40 | 230,570 | 333 | 60 | 0 of 10,131 | None |
| 9628 | `credit` | B | 3 | 4 | 55 | 305,918 | 250 | 35 | 0 of 10,126 | None |
| 9629 | `resting` | C | 5 | 4 | 44 | 243,881 | 278 | 38 | 0 of 9,383 | None |
| 9630 | `ninth` | C | 5 | 1 | 46 | 411,165 | 283 | 46 | 0 of 14,824 | None |
| 9631 | `mergers` | C | 5 | 4 | 79 | 311,663 | 321 | 44 | 0 of 10,200 | None |
| 9632 | `whole` | C | 3 | 1 | 25 | 294,106 | 291 | 37 | 0 of 12,396 | None |
| 9633 | `relays` | C | 3 | 4 | 46 | 269,193 | 385 | 43 | 0 of 11,703 | None |
| 9634 | `follow` | C | 3 | 1 | 24 | 306,657 | 372 | 41 | 0 of 12,109 | None |
| 9635 | `lagging` | C | 5 | 1 | 12 | 334,422 | 306 | 3 | 0 of 9,625 | None |
| 9636 | `stores` | C | 5 | 2 | 31 | 342,667 | 304 | 1 | 0 of 12,948 | None |
| 9606 | `replace` | C | 5 | 2 | 54 | 211,890 | 172 | 1 | 0 of 9,651 | None |
| 9609 | `power` | C | 3 | 1 | 17 | 218,656 | 188 | 0 | 0 of 10,107 | None |
| 9637 | `links` | C | 3 | 3 | 64 | 218,119 | 292 | 54 | 0 of 8,835 | None |
| 9638 | `reserves` | C | 3 | 3 | 34 | 325,863 | 269 | 46 | 0 of 12,742 | None |
| 9639 | `expected` | C | 3 | 1 | 37 | 302,094 | 279 | 32 | 0 of 11,339 | None |
| 9640 | `clocks` | C | 3 | 3 | 47 | 235,728 | 277 | 38 | 0 of 8,536 | None |

**A pass holds reads to 200 ms only in calm**, where 2 of 304,833 steady reads were late. During faults and for 2 s after, 10,467 of the 571,703 that were owed were late or refused (1.8%).
The longest such wait was 1.8 s with every peer in reach, where the limit is 3 s, and no longer with a peer away.

## On busy cores

These came first, at loads of 130 to 250. With a liar, reads' waits are not judged.

| Seed | Profile | Build | Grantors | Hands | Faults | Served | Receipts | Worst leak | Late in calm | Failed checks |
|---|---|---|---|---|---|---|---|---|---|---|
| 9600 | `borrowing` | A | 5 | 1 | 15 | 116,441 | 101 | 16 | 2,302 of 5,140 | `refill_200ms` |
| 9601 | `expected` | A | 3 | 2 | 23 | 119,991 | 127 | 16 | 1,648 of 3,814 | `refill_200ms` |
| 9602 | `dismiss-unpushed` | A | 3 | 1 | 19 | 94,329 | 103 | 0 | 1,391 of 4,453 | `refill_200ms` |
| 9603 | `stores` | A | 3 | 2 | 20 | 86,328 | 110 | 1 | 1,611 of 2,480 | `refill_200ms`, `no_stall`, `followers_served` |
| 9604 | `slow-leader` | A | 3 | 1 | 40 | 136,916 | 115 | 5 | 605 of 4,707 | `refill_200ms` |
| 9605 | `unpushed` | A | 3 | 1 | 27 | 183,178 | 158 | 42 | 1,061 of 6,586 | `refill_200ms` |
| 9606 | `replace` | A | 5 | 2 | 29 | 71,151 | 71 | 0 | 902 of 2,873 | `calls_end`, `no_stall`, `refill_200ms` |
| 9607 | `sweeps` | A | 3 | 1 | 16 | 198,896 | 151 | 8 | 533 of 12,394 | `no_stall`, `refill_200ms` |
| 9608 | `forfeits` | B | 3 | 2 | 13 | 138,144 | 110 | 0 | 1,806 of 8,740 | `refill_200ms` |
| 9609 | `power` | B | 3 | 1 | 13 | 85,887 | 76 | 4 | 1,748 of 7,250 | `no_stall`, `refill_200ms` |
| 9611 | `sweeps` | B | 3 | 1 | 15 | 131,921 | 110 | 0 | 1,541 of 6,520 | `no_stall`, `refill_200ms` |
| 9612 | `liar` | B | 3 | 3 | 40 | 105,641 | 222 | 38 | 669 of 5,502 | None |

9606 and 9609 had a full log, and 9609 syncs of 10 ms. Both were played once more, above, to tell the cores from the code, though the build differed too. 9611 swept 8 records an entry.

**In 9606, 25 reads ended up to 14 s after their leaf was last served**, where the manual says 10 s after the last progress. The grantors fell again and again for 10 s, and the reads ended rightly as exhausted.
From the code, a queued read gets 5 s more whenever its peer serves any leaf. That fits the record, but is not proven. It is not mended, and has no expected failure.
Followers waited up to 10 s in 9603. That and the other waits were not traced.

## Changed tests, read a second time

| Test | As strict? |
|---|---|
| Budget: units rest at a quiet source | Yes. It is exact at the new 48, and allows 4 reports where it allowed 15 |
| Pacing: a crowd is held to the budget | No: whole milliseconds hid nearly a doubling. A form that is exact for 133 peers, and within an eighth for 333, passes too, and has replaced it |
| The lab's and the simulation's bounds on forfeits | Stricter. A pool's shared eighth and the edge of 1,024 have no test |
| Ledger histories: `Busy` narrows | Yes, with the same assertions. Every line over 100 reads a second is now pressed, so a fast one that is not is never drawn |
| The anchors of two planted bugs; the queue of queries; the forecast's three patterns; a snapshot's missing part | Yes, with the same meaning |
| Turns: a fourth payer | Stricter |
| A join waits in one queue | Yes, exact under the new rule. That rule pings a silent grantor 3 s later |
| A stop that never commits | Yes. It only makes sure of its own premise |
| The pinned digest of format 7 | Yes, as the format is unreleased |
| The limiter's test, for the script of a revocation in a backlog | For the order, yes. No test times a real `revoke` behind a crowd any more |
| An emptied grantor applies its log, for its script | For the cause, yes. It does not time the first command |
| A snapshot among several sweeps | Stricter in its assertions, but it had under half the capabilities. Commit b2d2a5e1 has since restored them |
| A member catches up during snapshots | No: its disk was made twice as quick after it failed. At 200 ms it still fails, as a run for this audit confirmed. Commit 8c93d95b keeps that case as an expected failure |
| Two tests of fetching, for the script of a follower behind cut-off mirrors | No: they cover two of the fix's four parts, with no real mirror. The old script passed once on C, with 3.2 and 2.3 s against 4 |
| The farm's tests | New, and have their first seed. No commit changed their limits |

`bench refill --routes` has a new layout, which was not read.

## Not covered

Changes after C, such as 229a8c68 to the mirror. Separate machines, delay on links, writes, teams, portals, crowds of joins, upgrades and full disks. Eight peers are no test of the gap between checks. The older controls were not played.
