# Reads that wait for a peer

**Problem.** Runs under mixed faults still had late reads with a majority and a good mirror in reach. Four causes were the client's own.
Each is now a test on the paused clock, in `crates/client/tests/client/waiting.rs`.

| Cause | The rule now | Before | After |
|---|---|---|---|
| A failed dial counted as a lost request, and from the fourth on its peer was given up | Only a request that was sent can have cost a unit. A read with nowhere to go redials at each review | Refused, though its peer was back | Served within 200 ms of the return |
| A gap on the reader's own link marked a good peer broken | A peer is blamed for an unanswered read only if its connection never stalled | The next failover took 1.5 s | Under 200 ms |
| Each waiting read asked again by itself, and any served read reset the limit on them | A peer has one turn each 100 ms, for a request or a ping. The limit goes by each read's own wait. No read waits once the group says "revoked" | 2,101 requests from 50 reads in 2 s | At most 143 |
| The choice of a mirror ignored distance | One that is over 50 ms further than another comes after it | Always the far one | Always a near one |

The turn replaces the client's state of "outage", which had one rule for pings and another for waiting. It is a fixed interval and
no growing back-off, because a read must find a peer within 200 ms of its return, however long that was away.

Distance is compared among one path's mirrors, and only a large difference counts. Taking the very nearest would crowd it, and
processes that share a leaf would rank differently by chance, and split its window.

## In the lab

Release builds before and after, run in turn on a machine whose 32 cores were at a load average of 65 to 160 from other work. A run
whose load generator was over 25 ms late at p99 says little, and is left out with its partner: 12 of 21 pairs. So the shares of late
reads are rough.

| Scenario | Figure | Before | After |
|---|---|---|---|
| `laptops`, seeds 1 and 3 | Late or refused | 22.6%, 21.3% | 15.8%, 17.7% |
| | Refused | 100, 86 | 35, 3 |
| | Longest stall | 4.4 s, 11.6 s | 2.3 s, 2.7 s |
| `short/fan-out`, seeds 1 to 3 | Late or refused | 3.3%, 1.6%, 2.0% | 1.1%, 1.5%, 0.6% |
| `faults/majority-returns`, seeds 1, 2 (twice) and 4 | Requests that peers refused for want of a majority | 230,000 to 244,000 | 61,000 to 65,000 |
| | Late reads of about 40,000 | 0, 0, 0, 0 | 9, 0, 0, 12 |

The 9 and the 12 were not traced. The whole `fan-out`, `faults/all-grantors-restart` and `faults/peers-cut-off` gave no usable pair.
Home links stay far from the target of 0.1%: the scenario's distances, link rates and first connections remain.

## A wrong guess

I expected the race of slow handshakes to reveal every mirror's distance. It stops at the first that answers, so a reader whose near
mirror died stayed on a far one, with a third never dialed. A read that settles for a far peer now dials the candidates that it has
never reached.
