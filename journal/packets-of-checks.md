# The packets of checks, and why mergers stay

## The problem

With 400 busy peers no grantor may pass 75,000 segments a second. [The prototype](trials-of-homes.md) passed up to 180,000, and 52,000 to 65,000 with 100 peers and no checks at all.

## Two thirds of those were not the grantor's

I suspected idle devices, pings and Raft. On one machine, with 840 devices and 7,200 reads a second, an idle device cost 0.4 segments a second, and all traffic between grantors 900 to 2,900. That explains nothing.

On 213 machines, `scripts/count-segments.py` then counted each socket of the grantors beside the kernel's total, which is what the lab reports.

| Segments a second, in each one's busiest 4 s | Busy devices: data; bare ACKs | Grantors | Idle devices | All its sockets | The kernel's total |
|---|---|---|---|---|---|
| 100 peers, a follower | 16,122; 3,580 | 7,541 | 708 | 27,951 | 90,370 |
| 100 peers, the leader | 13,179; 2,856 | 9,787 | 830 | 26,652 | 81,413 |
| 400 peers, a follower | 25,210; 7,825 | 7,517 | 2,834 | 43,386 | 150,882 |
| 400 peers, the leader | 44,998; 9,893 | 10,037 | 892 | 65,820 | 197,213 |

The total is about three times the sockets' sum, and 1,900 with no grantor running. Those machines' network is a tunnel that runs on them, so I infer that the total counts the tunnel's own segments too.
Its sockets were not counted. The prototype's figures were probably inflated alike. The run with 400 peers was void, as its servers were overloaded, and 72% of its surge's reads waited for units.

## The budget

A check costs two segments if the next one acknowledges its answer, so a datagram would save none. A round costs its asker four, and each other voter two.
20,000 checks and 1,000 rounds a second at each grantor come to 48,000, which leaves the leader 27,000 for batches and Raft.

`countdown-lab bench steady` plays real budgets and links against real grantors: 2,000 jobs, 1.6 M reads a second, and three homes for each job, which get its reads as 4 : 2 : 1.
These runs had 12 cores of a busy machine, the optimized test profile, and 3 or 4 s each. A compiler may have shared the cores in the third row. The rows are successive builds, so the third has three changes.

| 400 peers | Runs | The leader | A follower | Batches a second | Reads that wait |
|---|---|---|---|---|---|
| No checks | 1 | 9,000 | 1,300 | 26,000 | All: the median is 1.1 s |
| Checks, with the budget | 2 | 79,000 to 87,000 | 49,000 to 50,000 | 11,800 | 0.16 to 0.25% |
| Reserves' reports share batches; homes get equal allowances; the gap widens on a queue | 6 | 53,000 to 61,000 | 37,000 to 47,000 | 3,800 | 1.5 to 3.9% |
| Only the queue's part of the gap narrows slowly | 4 | 61,000 to 72,000 | 40,000 to 58,000 | 3,800 | 1.9 to 3.0% |

Logged refills were 0.66 for each 100 reads, and 0.96 at the calm rate of 1.1 M, where 0.72% waited. A revocation took 4.4 to 6.7 ms at the median in the last row, and 2.8 to 6.7 in the one before.
With one home and no checks it took 4.3. That case also had only 0.14% waiting, through mergers: with quick disks on one machine, checks gain only where a leaf has several homes.

I blamed the third row's waits on my gap, which held every overshoot. Mending that brought a fifth more checks and no fewer waits. So they probably come from the equal allowances, which suit these uneven homes less. That was not measured apart.

## A machine that passes fewer

A fixed budget is a guess at the machine. In a test, 130 peers check at a simulated card of 25,000 packets a second.

| The gap | Checks a second | A check's p50; p99, ms |
|---|---|---|
| From the budget alone | 10,495 | 99; 101 |
| Widens while even the quickest reply of a voter is late, and narrows by a sixteenth in 80 ms | 9,619 | 8; 53 |
| Narrows by a sixty-fourth | 9,904 | 7; 24 |

The leader's interval has peers report their delay. Here the grantor's own rounds pass through the queue, so no peer's word is needed. The runs on 213 machines above had only the budget.

## What 1,000 peers need

Three grantors answer 60,000 checks a second, so each peer has one in 17 ms. A line carries its allowance in that time and two round trips: about 900 reads a second for 16, and less in bursts.

| 1,000 peers in the surge | The leader | Reads that wait |
|---|---|---|
| Three homes, allowances by use | 70,000 | 3.9% |
| The same, with no mergers | 86,000 | 4.2% |
| Three homes of 16 | 71,000 to 74,000 | 18 to 19% |
| The same, with no mergers | 79,000 to 82,000 | 11 to 12% |
| One home of 48 | 50,000 | 0.11% |

So they need allowances that follow use, or readers that spread evenly. Five grantors should bring the gap to 10 ms, and were not measured. The mergers shared the load's six cores, which were nearly full.

## Mergers stay

| 100,000 refills a second | The leader's segments | p99, ms |
|---|---|---|
| 400 peers, with mergers | 24,000 | 17, 18, 22 |
| Without | 52,000 | 24, 28, 31 |
| 1,000 peers, with mergers | | 232, 541. Release 0.5 had 257 |
| Without | | 211, and 722 on six cores |

At 400 peers, steady jobs alone and the storm alone each meet their target without mergers. Together they would put about 100,000 segments on the leader, against 72,000. That sum was not run.
On 213 machines, the overloaded run with 400 peers had 69% of its reads late without mergers, and 49% with them, in one run each.
With 1,000 steady peers only mergers keep the leader within 75,000. Spreading peers' batches over the followers might do as well, and was not built.

With 1,000 peers the storm misses its 50 ms in every build. Some of those runs may have shared their cores with a compiler, and the cause was not traced.

`refill-storm.toml`, which has real reads and steady jobs beside them, was void on 12 cores in all four runs, as the generator ran 0.4 to 10 s late. Release 0.5 missed 0.3 and 46% of the reads.
This code missed 86 and 99%, but in the test profile, so the two do not compare.
