# Joins in their own lane

This replaces the open ends of [steady in a crowd](steady-in-a-crowd.md), and the budget in [queries](queries.md). [A later entry](what-a-revocation-waits-for.md) traces the revocations that it left slow.

## The problem

When 30,000 devices joined while a million capabilities were made, commands waited for seconds and thousands failed. The benchmark timed only the crowd, so it now also sends a grant and two revocations every 20 ms.

```sh
countdown-lab bench refill --grantor-cores 20-25 --cores 26 --crowd-cores 27-31 \
  --rate 2000 --peers 20 --crowd 30000 --making 1000000
```

The limit is processor time. A connection cost a grantor about 0.8 ms here, with the kernel's work for both ends of loopback, and under a quarter of that was public-key work. So six cores need 4 s for this crowd.
All figures are single runs on a shared virtual machine of 32 cores. Nothing else ran on those cores, but compilers shared the disk, so the p99s vary by three times.

## What was wrong

| Cause | How we knew | Change |
|---|---|---|
| Commands take turns by device, and each join is another device. So a grant stood behind 10,000 | Grants took 2.7 s at the median, and revocations, which had a lane, 22 ms | Joins have their own queue at the listener, places at the leader, and share of a commit |
| Each new connection and each command took the ledger's lock, on the threads that also carry checks | By reading | Admissions and the roster are copied out after each entry. Only an invitation is still checked under the lock |
| A waiting join pinged, tried another grantor after 3 s, was refused after 5 and hung up on after 10 | The second row below. The profile had over half as many handshakes again | It is quiet for 3 s, stays at its grantor, and asks again at once. An invited key is not hung up on |
| No rank can be read in the kernel's backlog, and handshakes took the core from the task that empties it | [The bug](bugs/revoke-waits-behind-a-crowd.md) | A device's turn passes on only when the backlog is empty |
| A command had 6 s, however long its own link's queue was | On 214 machines 2,342 failed, while the leader decided 650 a second | Its time starts over whenever an earlier one on its link is decided |

| Two cores for each grantor | Made | All have joined, s | Grants: p50; p99, ms | Revocations: p50; p99 | Failed commands |
|---|---|---|---|---|---|
| Before (`OLD=01234` in `f8d47cc1`, without its quiet joins) | 1 M | 8.0 | 2,677; 6,005 | 22; 919 | 303 |
| A lane for joins, no lock, and the backlog first | 1 M | **62** | 17; 137 | 14; 126 | 0 |
| The same | 400,000 | 20.5 | 32; 104 | 26; 93 | 0 |
| The same, without the rule for the backlog | 400,000 | 17.3 | 30; 161 | 24; 161 | 0 |
| With quiet joins, and their own queue at the listener | 400,000 | 14.6 | 33; 105 | 26; 90 | 0 |

| Three cores for each, and only two for the crowd. 400,000 are made | All have joined, s | Grants | Revocations | Refills |
|---|---|---|---|---|
| Before (`8c91c6eb`) | 14.7 | 16; 1,500 | 11; 140 | 5.7; 102 |
| | 11.8 | 12; 106 | 8.6; 31 | 5.0; 33 |
| After | 11.0, under the profiler | 25; 169 | 19; 169 | 11; 104 |
| | 11.5 | 22; 65 | 18; 55 | 9.4; 40 |

Three further runs, of both builds, passed a limit of 60 s while other work took the cores, and gave no figures.

## What it costs, and what is missed

- **A revocation misses its 50 ms at p99 while capabilities are made without pause.** It waits for what is already in the log, and the leader's consensus thread is nearly full. In a crowd that only returned, its p99 was 20 to 36 ms, and 34 to 55 if it had to dial first.
- **The medians of revocations and refills doubled in the second table.** We infer that the leader now always has a commit's worth of each of two kinds in its log, where joins used to leave it idle.
- Joins share the leader with other commands, where they used to push them aside. So they take longer on small grantors.
- The copy of the admissions was not timed by itself.

## Wrong guesses

- That the lane alone would do. It moved the wait to the joins, and each timer that a waiting join passed added load. That is the 62 s.
- That handshakes needed threads of their own. With three cores, the grantors logged no stall of the threads for connections. Not built.

## Queries

A page used to hold the ledger's lock, and then every query rested nine times as long, routes too. Pages now come from a copy of the ledger on a thread of their own, and only the copying earns a rest.
Queries about one record still take the lock, for a tenth of the time at most.

The report that 200 agents' `audit` delayed a first read by 1.7 s **was not reproduced**. With 200,000 capabilities, three cores could start only about 80 such commands a second, and the report had 1,000.
`cat` then took 25 to 40 ms before the change, and 32 to 103 after. `routes_pass_the_listings_that_were_asked_for_before_them` shows the order of answers.

## Idle devices

Nothing was changed. By arithmetic, an idle device costs three packets in 25 s, and an idle serving peer 1.3 a second. The target's laptops then take about 3% of what a follower's machine passes.
