# Trials of standing lines

This prototype was a patch on 80544e2a, for timing only. It had no safety, and is not in the product.

## The problem

Every twelfth read costs a write through the leader's log. On 213 machines that took 16 to 21 ms at the median, while a leaf's units last 41 ms in a surge.

A refill both draws on the count and shows that the leaf is live, and only the first needs the log. So the log could set units aside in hundreds, and a *check* of a majority, with no disk and no leader, could let a peer spend the next few dozen.
WIDE is the first half alone: a reserve of 512, and no window. The *gate* adds the second: a peer may spend *w* units for each check. The *gap* is the least time between a peer's checks.

## On one machine

6 mirrors, 16 agents, 10,150 reads a second, 6 cores of a very busy machine, one run each.

| Sync, ms | Build | p50 | p99 | p99.9 | Wait for units | At the gate | Logged refills per 100 reads | Checks a second | Grantors' cores |
|---|---|---|---|---|---|---|---|---|---|
| 2 | old | 0.53 | 2.30 | 5.5 | 0.11% | | 8.01 | | 0.82 |
| 2 | WIDE | 0.53 | 1.63 | 3.2 | 0.07% | | 0.44 | | 0.28 |
| 2 | w = 48 | 0.49 | 1.98 | 12.5 | 0.08% | 0.00% | 0.44 | 366 | 0.34 |
| 10 | old | 0.49 | 2.50 | 17.4 | 0.69% | | 8.41 | | 0.60 |
| 10 | WIDE | 0.50 | 1.76 | 24.6 | 0.21% | | 0.45 | | 0.25 |
| 10 | w = 48 | 0.49 | 1.89 | 19.5 | 0.19% | 0.00% | 0.46 | 366 | 0.33 |

- Leaves that hop among 8 peers, while 4 counts run out, with WIDE: 0.64% wait, 1.1 refills per 100 reads, and each of those counts was spent with no miss.
- `scripts/many-hosts.py` with w = 48 passes, with 20,000 idle capabilities.
- With a gap of 80 ms the gate binds, and most reads wait. A line passes at most w reads in each gap or round trip.
- With a grantor paused for 3 s, checks turned to another after 17 to 19 ms, and no read was missed.

[The trials of homes](trials-of-homes.md) have its runs on 213 machines.

## A simulation of the waits

The last figure in a heading is the packets a second that one grantor can pass. Cells: reads that wait; p99 of the wait in ms; packets a second at the busiest grantor.

| | 400 peers, calm, 75k | 400 peers, calm, 30k | 400 peers, surge, 75k | 400 peers, surge, 30k | 1000 peers, surge, 75k | 1000 peers, surge, 30k |
|---|---|---|---|---|---|---|
| 80544e2a: 1 x 48, logged, mergers | 0.0%; 0; 20k | 0.0%; 0; 20k | 0.2%; 0; 20k | 0.2%; 0; 20k | 0.2%; 0; 50k | 0.2%; 0; 50k |
| 1 x 48, logged, through the two followers | 0.0%; 0; 41k | 0.1%; 0; 29k | 0.2%; 0; 54k | 1.4%; 1; 30k | 1.2%; 1; 69k | 18.6%; 33; 30k |
| 1 x 48, checks | 0.0%; 0; 29k | 0.0%; 0; 25k | 0.0%; 0; 39k | 0.0%; 0; 29k | 0.0%; 0; 57k | 1.6%; 2; 30k |
| 1 x 48, two grantors asked directly | 0.0%; 0; 49k | 0.0%; 0; 30k | 0.0%; 0; 63k | 0.1%; 0; 30k | 0.1%; 0; 72k | 31.2%; 273; 30k |
| 1 x 48, all checks at the leader | 0.0%; 0; 65k | 0.3%; 0; 30k | 0.0%; 0; 73k | 2.7%; 5; 30k | 2.4%; 4; 75k | 83.0%; 1509; 30k |
| 3 x 18, checks, homes take turns read by read | 0.0%; 0; 33k | 0.0%; 0; 28k | 0.0%; 0; 45k | 0.0%; 0; 30k | 0.0%; 0; 67k | 0.6%; 0; 30k |
| 3 x 18, checks, 20 reads at a time | 0.5%; 0; 54k | 1.1%; 1; 29k | 1.3%; 1; 65k | 2.6%; 4; 30k | 2.3%; 4; 67k | 5.8%; 15; 30k |
| 3 x 18, checks, 200 reads at a time | 3.4%; 3; 57k | 8.3%; 7; 29k | 10.3%; 6; 67k | 21.6%; 11; 30k | 20.2%; 10; 65k | 67.7%; 105; 29k |
| 16 x 4, checks, 20 reads at a time | 65.4%; 28; 75k | 70.6%; 36; 30k | 73.3%; 31; 75k | 76.2%; 40; 30k | 75.9%; 39; 75k | 79.1%; 94; 30k |
| 32 x 2, checks, 20 reads at a time | 88.6%; 71; 75k | 89.3%; 85; 30k | 89.6%; 75; 75k | 89.9%; 89; 30k | 89.9%; 87; 75k | 90.3%; 215; 30k |
| 16 x 4, checks, read by read | 0.0%; 0; 75k | 0.0%; 0; 30k | 0.0%; 0; 75k | 0.0%; 0; 30k | 0.0%; 0; 75k | 0.1%; 0; 30k |
| 80544e2a, with syncs of 20 ms | 17.6%; 29; 20k | 17.6%; 29; 20k | 61.5%; 661; 20k | 61.5%; 661; 20k | 63.5%; 647; 50k | 63.5%; 647; 50k |
| 40 ms away: 1 x 48, logged, mergers | 21.2%; 37; 20k | 21.2%; 37; 20k | 66.9%; 801; 20k | 66.9%; 801; 20k | 68.3%; 789; 50k | 68.3%; 789; 50k |
| 40 ms away: 1 x 48, checks | 11.9%; 20; 39k | 14.4%; 26; 27k | 54.0%; 478; 71k | 61.0%; 618; 30k | 59.1%; 538; 68k | 67.6%; 652; 30k |
| 40 ms away: 1 x 18, checks | 97.7%; 1955; 74k | 98.6%; 2053; 30k | 100.0%; 2533; 74k | 100.0%; 2602; 30k | 100.0%; 2556; 75k | 100.0%; 2609; 30k |

## The model

A model of the design held in 14 searches, and found 16 planted bugs. Recovery with no leader, groups of five, fences, pools and liars were argued only on paper.
