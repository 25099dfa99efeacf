# The brief's failures, overload and random faults on idle cores

Release builds of 0ad7ce47, on one otherwise idle machine of 32 cores. Each scenario was played once, with seed 1 and no second excused. No safety check failed in any of them.

## The three failures

`scripts/fault-scenarios.py 1 refill-storm deep-tree fan-out`:

| Scenario | Entitled reads | Refused | Late | Refill p99, ms | Verdict |
|---|---|---|---|---|---|
| `refill-storm` | 1,433,131 | 0 | 0 | 12 | Void: 43,000 refills a second of the 100,000 asked for, with 25 cores in use |
| `deep-tree` | 401,738 | 0 | 6.8% | 184 | Void: the generator ran 295 ms late at p99 |
| `fan-out` | 393,479 | 0 | 1.2% | 242 | **Missed** |

| Late reads | Trace |
|---|---|
| `fan-out`: all 4,837 | They were due in the 1.2 s after the killed grantors were started again. The lab counts a majority from then, but no leader was elected for 0.6 s: the three had to start, read their logs and hear from each other, as promise 1 demands. The backlog took 0.5 s more. No read was late in the 2 s before, with a fifth of the peers away, or afterwards, with 30% |
| `deep-tree`: 26,400 | They were due in the 1.5 s after a cut of 5 s had healed. About 100,000 reads had waited through it, and went first, at up to 149,000 a second, all in one lab process |
| `deep-tree`: 900 | They were due while a tenth of the peers could send but not hear, and took up to about 450 ms. Refills took at most 11 ms then, so the time went into leaving those peers. [Readers grow patient after stalls](bugs/late-reads.md), which gives such waits |
| `deep-tree`: 40 | They were due as a fifth of the peers lost the grantors, and took up to 270 ms |

[Refusing more of the reads that wait](waiting-reads.md#an-outage-with-many-mirrors-tried-and-not-kept) was tried earlier: it gained nothing clear, and failed reads that would have been served.
[Each row has a script](bugs/late-reads.md).

## Overload

| Readers | Reads a second: before and after; in a surge of 8 s | In the surge | Afterwards |
|---|---|---|---|
| 5,000, in 12 processes | 80,000; 320,000 | 68% late, none refused. It served up to 375,000 a second | Clear within 2 s. From 6 s on, 0.002% late |
| The same in 6, with all three grantors on one core | 25,000; 175,000 | 61% late, none refused | Clear within 1 s. From 6 s on, 0.025% late |
| 5,000, in 21: `faults/overload-then-half.toml` | 160,000; 480,000 | 91% late, and 26 refused. It served up to 430,000 a second | Clear within 4 s, and it stayed so. From 6 s on, 2% were late, against 1% before the surge. Void |
| 312, in one process | 51,000; 410,000 | 95% late, and 2,541 refused | Clear after 13 s, and it stayed so |

Other work began during the first three. In the first two the system caught up within the surge, so the load afterwards was a quarter or less of what it can take, not half. In the third it was about 40%.

In the last the lab's own process gave way: for five seconds it sent almost nothing. It starts a task for every read that is due, however many are open.
A profile of a shorter run on a busy machine had half of that process's time in page faults, and under 1% in any one function of the client.

## Random faults

An independent checker, which is not in this repository, played ten profiles for 60 s each, five at a time. They had 479 faults, 2.5 million served reads and 2,714 receipts. The worst leak was 49.
No steady read was refused while it was owed, and none was late in a calm. Eight runs passed every check.

| Failed check | The record | Verdict |
|---|---|---|
| A capability was "revoked unasked", and a receipt had 16 of 17 | Its old id was revoked 1.4 ms after the renewal was sent | The checker does not know that [a revocation follows renewals](revocation-follows-renewals.md) |
| Seven capabilities were charged 1 to 17 reads more than the record has | The five that were looked at read while connections from peers to readers were being reset | A reply that is lost is charged. The checker allows that only for reads of over 40 ms, and a reset is repeated at once |

A copy of the checker with those two rules passes both records, and still catches its 75 planted faults. Its second rule is loose: it allows a unit for each read during such resets.

| Late reads | Trace |
|---|---|
| Up to 400 ms | The leader fell together with peers, or several peers lost the grantors at once |
| Up to 1.4 s, in two runs | On-demand mirrors were cut off from their sources, and [held their misses](bugs/cut-off-mirror-holds-miss.md) |
| Followers, up to 5.5 s, and 574 refused while a peer was away | Mostly, the publisher had overwritten files that no mirror in reach had copied. [The needless part of that wait is mended](bugs/follower-waits-for-old-version.md) |

## Random faults on the last code

The same ten profiles, with a release build of ff09c4dc's code, five at a time and nothing else running. Seven passed every check. The worst leak was 60.

| Profile | Failed | What is known |
|---|---|---|
| `flaky` | Checks on one revocation | The record shows an id revoked 1 ms after its renewal, which the checker does not follow |
| `flaky` | Three capabilities were charged 8 to 41 reads more than the record has | Not traced. The profile resets connections, as in the second row of failed checks above |
| `relays` | Reads waited 3.8 to 4.1 s after they were owed | Not traced. Relays were being killed and paused in that run |
| `follow` | One follower waited 4.1 s | Not traced |

The two stalls have no expected failure.
