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

## An outage with many mirrors: tried, and not kept

**Problem.** [`deep-tree` recovers slowly](faults-on-twenty-machines.md#an-outage-with-many-mirrors) after its peers lose the grantors. **It still does.**

The group still answers the client, so every 375 ms each read considers one more mirror. That mirror's refusal counts as news, and starts
anew the 750 ms after which only 64 reads may wait. So a read meets the limit only after its last mirror.

**The attempt** (`cc2d5ad`) had three rules, for a read that some peer has already told "no majority":

1. It asks a peer that other reads found unable only in that peer's turn.
2. A refusal in such a turn does not start its wait anew.
3. While the group answers, such peers do not count among its candidates.

The third is needed. Without it, when 500 reads started together and only the last of 12 mirrors served, 310 were refused. Today none is.

On the paused clock it worked. A read started every 2 ms for 5 s, the group answered, and each peer refused after 50 ms:

| Mirrors | Requests for each read, today | With the rules | Reads waiting at the end, today | With the rules |
|---|---|---|---|---|
| 2 | 2.0 | 1.0 | 514 | 489 |
| 4 | 4.0 | 1.6 | 557 | 466 |
| 12 | 9.2 | 3.3 | 1,980 | 477 |

In the lab it did not clearly help. These are release builds without LTO, run in turn on 32 cores that had much other work. Only
`majority-returns` was not void: in `deep-tree` the generator was 410 to 970 ms late at p99.

| Scenario | Figure | Today | With the rules |
|---|---|---|---|
| `deep-tree`, seeds 1, 2, 3, 3, 1 | Late or refused, % | 25, 25, 9.4, 22, 17 | 19, 16, 17, 24, 16 |
| | Longest stall, s | 5.0, 4.6, 1.9, 4.1, 4.5 | 3.6, 4.0, 4.1, 4.4, 3.7 |
| `fan-out`, seed 1 | Late or refused, % | 4.4 | 1.6, where an earlier run without them had 1.7 |
| `faults/majority-returns`, seed 1 | Late | None | None |
| | Requests that peers refused | 51,387 | 21,611 |
| | Reads that failed during its outages | 11,817 | 14,090 |

**Why it was left out.** The gain is within the noise, and more reads fail that would have outlasted an outage.

**The wrong guess** was that the limit which never applies is the main cause. With 4 mirrors the backlog was hardly longer than with 2.
Every read may wait 750 ms in any case, which at this scenario's 30,000 reads a second is 22,000 reads, all in one lab process.
The generator falls behind during the outage itself, with or without the rules. What to try next:

- Profile the readers during the outage, or spread them over several processes, to tell the lab's backlog from the product's.
- When a peer's time of avoidance ends it looks ready to all waiting reads at once. From reading, that explains the 3.3 requests.
- A pause of the grantors for 1 s ends before any peer refuses, so these rules cannot touch it. There reads move by withdrawing, and one
  read that is served from leftover units makes every peer found unable before it seem to fail alone. This too is from reading.

`a_mirror_behind_many_that_are_cut_off_has_to_be_found_only_once` depends on its phase. Its ten reads fall between two ends of avoidance,
each of which costs one read 20 ms. The rules found the mirror in 1.7 s and not 2.4, and so failed it.
