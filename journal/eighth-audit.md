# The eighth audit

Since the [seventh audit](seventh-audit.md) the core has gained reserves and checks, and the client has three homes and a new scheduler.
Someone who wrote none of that listed the promises again, and checked records of real processes under faults against them. The commit is ef988ab4.

**Outside the controls, no run undid a revocation, passed a receipt or a count, served more than a window without a majority, forfeited more than a reserve, or delivered a wrong byte. The worst leak was 52 of the 64 allowed.**
But 21 of the 29 runs failed a check. Nineteen failed only checks of waits. One shows that a dismissal is weaker than it was, and in one three peers ended, most likely on a signal from outside the run. [What failed](#what-failed) has each.

These were debug builds, two or three runs at once on 12 cores that the CI used too. So **the 200 ms of promise 4 were not judged on idle cores**.

## What is promised

From [the promises](../docs/promises.md) and the page on [reserves](../docs/reserves.md):

| Promise | Check | Held |
|---|---|---|
| A revocation is never undone, also across old disks and changes of members | `revocation_stays`, `ack_needs_majority`, `ack_needs_sync` | Yes |
| At most 64 reads of a leaf follow it, and no more than its receipt says, for each peer | `leak_64`, `receipt_bound`, `receipt_names_peers`, `fence_bound` | Yes |
| No count is passed, and no unit is reused | `count_bound`, `no_reuse`, `served_figure`, `ledger_equation` | Yes |
| At most 64 reads of a leaf are served without a majority | `refuse_without_majority` | Yes |
| Refills take at most 200 ms at p99 | `refill_200ms`, `no_stall`, `followers_served` | Not on busy cores |
| Every byte matches a root that the capability has named | `bytes_match`, `versions_named` | Yes |
| A crash forfeits at most a second's reads, 1,024, and an eighth of the count, unless the allowance is more | `forfeit_bound`, `not_stranded` | Yes |
| A count can be read to its last unit, and idle units come back | `not_stranded`, `exhausted_is_true`, `resting_returns` | Yes |
| A dismissed mirror may use up its reserves | `dismissed_64`, which still has the old bound | It does use them |
| Steady reads do not wait for a slow disk or an election; `--passes` outlasts a crash; `show` lags by at most a second; old counts get no reserves; reads go on while disks are full | None | Not checked |

## The checker, and what had to change in it

It is the second checker of the last audit, which is kept outside the repository. Its recorder compiled as it was.

- **Its load hardly earned a reserve**, as most of its readers hop: run 9400 had 558 checks for 168,491 reads. Now every run also has three leaves at a time that keep to a folder, and each is revoked while it reads.
- **`unpushed`** revokes or renews leaves with large reserves, whose peers reach only one grantor, which the leader cannot reach. Then nothing more happens, or that grantor is left alone, or the leader falls, or the other voters restart, perhaps one with an old or empty disk.
- **`forfeits`** kills the only peer of some leaves: at 100 to 1,500 reads a second, or 4 s after they slowed down or stopped. They stand alone, or are pooled or reserved siblings, under counts from 1,500 up.
- **Two old faults had done nothing.** `pool_at_rest` and `delegate_the_rest` asked for more leaves than the parent allowed, which release 0.5 refuses too. They work from run 9403 on.
- **The bound on forfeits was 64 for each crash.** A crash of a run that the leaf had asked may now cost its busiest second there, up to 1,024 and an eighth of what each count that it draws on had left.
  Only the last 2.5 s before that peer could last report are searched for that second, so a reserve that fails to shrink is caught. Requests that got no reply count as reads. A leaf that keeps to one peer is allowed nothing for other peers' crashes.

No other limit was changed. The self-test caught 83 of 83 doctored records. Four new planted bugs are the controls, on 38b088e9 except for run 9525:

| Planted bug | Seed | Found by |
|---|---|---|
| An answer leaves out the stops that the voters named | 9403; 9525 | `leak_64`, with leaks of up to 121; 414 |
| A round ends without a majority | 9404 | `leak_64`, up to 559 |
| A reserve is three seconds' reads | 9405 | `forfeit_bound`, 17 times |
| A reserve may be half of the count | 9406 | `forfeit_bound`, twice |

## The runs

Hands are the faults played at once. Load is the machine's, and idle is the share of the run's cores. "Reserves" counts the leaves that `show` happened to see with over 64 units out.
Every run ends with a restore. A leak is a read that was sent after the acknowledgment and served.

| Seed | Profile | Grantors | Hands | Load | Idle | Faults | Served | Receipts | Checks | Reserves | Worst leak | Failed checks |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 9500 | `whole` | 5 | 3 | 247 | 0% | 59 | 254,943 | 245 | 3,063 | 47 | 36 | `refill_200ms` |
| 9501 | `relays` | 3 | 4 | 229 | 0% | 34 | 149,327 | 266 | 907 | 13 | 23 | `no_stall`, `refill_200ms` |
| 9502 | `follow` | 3 | 2 | 223 | 0% | 35 | 203,487 | 183 | 987 | 20 | 36 | `refill_200ms`, `no_stall`, `followers_served` |
| 9503 | `lagging` | 5 | 1 | 299 | 0% | 11 | 231,691 | 193 | 1,911 | 37 | 7 | `refill_200ms`, `no_stall`, `followers_served` |
| 9504 | `unpushed` | 3 | 1 | 325 | 0% | 33 | 247,093 | 215 | 2,576 | 69 | 48 | `refill_200ms` |
| 9505 | `forfeits` | 5 | 2 | 312 | 0% | 26 | 239,940 | 200 | 2,273 | 45 | 8 | `refill_200ms` |
| 9506 | `reserves` | 3 | 2 | 306 | 0% | 32 | 236,184 | 253 | 3,617 | 58 | 38 | `refill_200ms` |
| 9507 | `resting` | 3 | 3 | 306 | 0% | 44 | 225,941 | 245 | 2,450 | 49 | 44 | `refill_200ms` |
| 9508 | `credit` | 3 | 1 | 309 | 0% | 41 | 255,166 | 215 | 2,912 | 48 | 49 | `refill_200ms` |
| 9509 | `replace` | 5 | 3 | 321 | 0% | 46 | 153,711 | 104 | 1,434 | 17 | 21 | `refill_200ms` |
| 9510 | `power` | 3 | 1 | 325 | 0% | 17 | 192,200 | 141 | 1,720 | 21 | 0 | `refill_200ms` |
| 9511 | `on-demand` | 5 | 4 | 299 | 0% | 50 | 209,324 | 230 | 2,965 | 44 | 39 | `refill_200ms` |
| 9512 | `mergers` | 3 | 1 | 281 | 0% | 23 | 216,100 | 210 | 1,503 | 42 | 23 | `refill_200ms` |
| 9513 | `links` | 3 | 3 | 299 | 0% | 46 | 170,925 | 248 | 1,957 | 37 | 46 | `refill_200ms` |
| 9514 | `clocks` | 3 | 4 | 216 | 0% | 56 | 213,116 | 198 | 2,180 | 31 | 37 | `refill_200ms` |
| 9515 | `liar` | 3 | 3 | 135 | 0% | 70 | 248,172 | 326 | 4,966 | 43 | 52 | None |
| 9516 | `unpushed` | 3 | 1 | 96 | 2% | 31 | 243,888 | 219 | 2,610 | 43 | 38 | `refill_200ms` |
| 9517 | `dismiss` | 3 | 3 | 104 | 2% | 40 | 287,080 | 259 | 2,954 | 52 | 2 | None |
| 9518 | `sweeps` | 5 | 4 | 93 | 2% | 25 | 238,452 | 205 | 2,085 | 32 | 4 | None |
| 9521 | `whole` | 5 | 3 | 63 | 5% | 65 | 324,305 | 354 | 6,747 | 59 | 39 | `no_process_dies` |
| 9522 | `relays` | 5 | 1 | 47 | 24% | 21 | 249,860 | 299 | 1,868 | 30 | 26 | None |
| 9523 | `forfeits` | 3 | 2 | 63 | 4% | 19 | 235,536 | 260 | 3,409 | 42 | 0 | None |
| 9524 | `reserves` | 3 | 2 | 64 | 4% | 33 | 223,477 | 259 | 3,666 | 44 | 46 | None |
| 9526 | `dismiss-unpushed` | 5 | 1 | 63 | 5% | 12 | 141,330 | 77 | 1,326 | 17 | 0 | `dismissed_64` |
| 9530 | `unpushed` | 5 | 1 | 45 | 26% | 39 | 277,168 | 284 | 5,716 | 68 | 46 | None |

Run 9510 had syncs of 10 ms, and 9516 a full log. Four more ran on ef988ab4, each at the same time and on the same cores as one on 5d35e2c1, which has no reserves and the old client. The old one is the second of each pair:

| Seed | Profile | Grantors | Hands | Load | Idle | Faults | Served | Receipts | Checks | Reserves | Worst leak | Failed checks |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 9501 | `relays` | 3 | 4 | 104 | 1% | 40 | 178,856 | 322 | 1,778 | 26 | 35 | `refill_200ms` |
| 9501 | `relays`, old | 3 | 4 | 105 | 0% | 38 | 204,263 | 318 | 0 | 0 | 27 | `refill_200ms` |
| 9502 | `follow` | 3 | 2 | 109 | 2% | 36 | 306,815 | 299 | 2,774 | 55 | 4 | `refill_200ms`, `followers_served` |
| 9502 | `follow`, old | 3 | 2 | 108 | 2% | 40 | 330,891 | 278 | 0 | 0 | 16 | `calls_end` |
| 9503 | `lagging` | 5 | 1 | 111 | 2% | 11 | 313,191 | 258 | 4,150 | 46 | 3 | `no_stall` |
| 9503 | `lagging`, old | 5 | 1 | 111 | 2% | 11 | 275,727 | 250 | 0 | 0 | 7 | `no_stall` |
| 9520 | `calm` | 3 | 1 | 157 | 0% | 5 | 179,604 | 123 | 2,748 | 25 | 8 | None |
| 9520 | `calm`, old | 3 | 1 | 157 | 0% | 5 | 160,574 | 133 | 0 | 0 | 2 | None |

On ef988ab4 that makes 29 runs of 20 profiles, with 1,000 faults, 6,646,882 served reads, 6,690 receipts and 79,252 checks.
At most 54 reads of a leaf were served without a majority. With replies that may already have been on their way, the most after a revocation was 107.

- **Revocations that no push could bring.** `unpushed` revoked 104 leaves. The peers of 69 refused no read as revoked while the cut lasted, and for 32 of those their grantor went on answering checks.
  The worst leak was 48, and up to 581 units of a reserve stayed unspent.
- **Forfeits.** Crashes cost 147 leaves that kept to one peer, and 82 of them lost over 64 units. The largest loss was 1,008, and the closest came to 100% of its bound.

Four earlier runs tried the new faults on 38b088e9. The first attempt at 9402 broke on a mistake in the new fault.

| Seed | Profile | Grantors | Hands | Load | Idle | Faults | Served | Receipts | Checks | Reserves | Worst leak | Failed checks |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 9400 | `unpushed` | 3 | 1 | 93 | 0% | 26 | 168,491 | 152 | 558 | 7 | 34 | `refill_200ms` |
| 9401 | `forfeits` | 3 | 2 | 90 | 0% | 14 | 143,865 | 108 | 826 | 6 | 0 | `refill_200ms` |
| 9402 | `dismiss-unpushed` | 3 | 1 | 45 | 34% | 13 | 163,801 | 116 | 478 | 1 | 0 | `dismissed_64` |
| 9407 | `whole` | 3 | 1 | 136 | 0% | 11 | 190,337 | 149 | 2,235 | 32 | 3 | None |

## What failed

None of these is mended. The first two have no expected failure, as only this checker has shown them.

**A dismissed mirror served up to 597 more reads of one leaf** (9402, 9526), where the window used to allow 64. It reached only a grantor that lacked the dismissal, and a dismissal stops no line.
The reads were charged and the capability was live, so none of the five promises is broken, and the manual states this limit. Stopping a dismissed mirror's lines, as a revocation does, should restore the old bound. [That has since been done](bugs/dismissed-mirror-serves-its-reserve.md).

**Reads waited 4 s for a peer behind a silent relay, while other peers served the same leaf** (`relays`, 9501). Readers lost one relay for 2 s and then the other for 4.6 s, just as six peers got the grantors back.
38 reads began within 0.8 s, and were sent to the publisher only 4.0 to 4.8 s later. Meanwhile a full copy served that leaf over 100 reads a second, and commits took about 100 ms or less, so busy cores alone do not explain it.
The guess is that they stayed queued at a peer that was being dialed. It was not traced, and did not recur with that seed or in 9522. [An earlier release](runs-on-idle-cores.md#random-faults-on-the-last-code) had such waits too.
The same run had waits of up to 3.8 s after both relays had been dead for 13 s. There 1,000 reads were open and commits took up to 400 ms, so that may be the cores.

**Three peers exited with 0** (`whole`, 9521). They were the three that the checker had paused. Each wrote its closing figures about 40 ms before the checker woke it, so something else had woken them.
None wrote the overdue routine figures first, which fits the branch of `serve` for SIGTERM or a hang-up. The sender was not found, and the run was not repeated. Its other checks held.

**Reads that follow a share wait while mirrors are cut off from the publisher** (`lagging`, 9503): 7.0 s, and 5.6 s beside the old commit's 6.0. That is a [known issue](../docs/known-issues.md), and not the cores.
In `follow` (9502) a backlog took 4.4 s to clear after a cut, with no idle core. That did not recur at half the load.

**`refill_200ms` and `followers_served`** count late reads in calm spells, and failed only with at most 2% of the cores idle. At loads over 200, up to 14% of those reads were late. They look like waits for cores.
Side by side, the old commit had more late reads in `relays`, and the new one in `follow`. There the old one had reads of 10.9 s.

## The lab's bound on forfeits, read a second time

Commit 11ca3172 lets `not_stranded` excuse a leaf's busiest second at the crashed peer, up to 1,024 and an eighth of the supply, where it excused 64. **The change is justified, since the promise changed, and it touches no bound on leaks or counts.**
Its test holds three edges to the unit. But it is looser than the manual:

- It takes the busiest second of the peer's whole run, so it would pass a reserve that never shrinks.
- It takes an eighth of the whole supply for each crash, not of what was left. Eight crashes can excuse a whole count.
- Each pooled sibling is excused an eighth of the pool, where they should share one. This checker has that gap too.
- It imports 1,024 from the product, and its test does not reach that edge.

This audit's bound is tighter on the first, second and fourth, and the product kept to it.

The lab's bound has since been tightened on all four. Its test covers the first two. The simulation's now takes the busiest second of a run, and one eighth for a pool. It cannot take the last seconds, as its faults seldom pause.

## Not covered

- Waits on idle cores, release builds, and separate machines.
- Changes after ef988ab4.
- Writes, debts, upgrades, full disks, and over 1,024 stopped lines at once, with reserves.
- A peer that lies in its checks. The liar's other lies ran.
- The older controls, and the profiles `freeze`, `flaky`, `old-home`, `peer-disks` and `long` by themselves.
- Delay on links, NAT, reboots of peers, and faults during a restore, as before.
