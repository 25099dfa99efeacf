# Refusals and stalls that had no script

These entries of release 0.4's lists of known bugs concern entitled reads. Each is given with what was tried. The runs used debug builds on 32 cores at a load of 70 to 230, so their waits prove little. Each scenario was played once.

## Tried

| Entry | Tried | Outcome |
|---|---|---|
| Reads that wait for a slow disk (R21, O17) | A mirror's disk hung under 150 reads | Beside a publisher all were served within 5.3 s. With no other copy all outlasted 4 s, and 14 s refused them, naming that peer or no peer. Reads that had given up were [charged](bugs/cancelled-load-is-charged.md), which is mended |
| Joins in a crowd (R5, R34) | 30,000 joins at grantors on one core | Giving up early is [mended](bugs/joins-give-up-in-the-queue.md). Many still wait out their two minutes there, and are told "overloaded" |
| Restarts and double faults (R27) | `all-grantors-restart`, `majority-returns`, `leader-and-peer` | The first two missed no entitled read, and stalled for 301 and 509 ms. The third was void: 655 reads were missed, with a stall of 2.6 s. See below |
| Recovery after an outage (R28, O2) | `short/deep-tree`, `short/fan-out` | Both passed, with no read refused and nothing stranded. The longest stalls were 313 ms and 1.2 s. The full scenarios were not played |
| A storm's start (R24, O9) | `short/refill-storm` | No read was late. That is far below the brief's size |
| A failing relay (R31) | `relays-fail` | It passed |
| Following readers that waited seconds (R32) | `faults/living-show` | It passed, with a longest stall of 429 ms. One read of 166,768 was refused, and was not traced |
| A relay that never rings (O34) | Its test in `tests/cli/relays.rs` | [Mended](bugs/silent-relay-hides-idle-peers.md) earlier |
| One file sent twice by the publisher | Its test, eight at once on two cores, with each choice of the publisher logged | It showed in two. Each logged choice followed a mirror that was silent, avoided or short of units. That is the failover which keeps reads within 200 ms, and only [thin publishers](thin-publishers.md) are spared it. It stays, and [the test now tells such a round apart](bugs/stalled-mirror-fetches-twice.md) |
| `mergers_are_back_at_work_two_seconds_after_an_overload` | 130 runs | All passed. The one failure is unexplained |

## No fix within the promises

These were read and not run again.

| Entry | Why |
|---|---|
| Units stay on silent peers (O4, O5) | A silent peer may still spend them, so only its word or proof of its death can free them. Taking them back on a timer would break promises 2 and 3. `renew` and `remove --destroyed` are the ways out |
| A lying mirror uses up a count (O31) | It is trusted to count its own serving. The bound is the count |
| A peer behind a firewall refills through a merger (O36) | It does reach a majority, and revocations reach it |
| A device that was off while every grantor moved (O40) | It knows no address at which anyone answers. `grantor locate` gives it one |
| `read_from` is not repeated (O28) | It promises exactly one request to one peer, for tools that test peers |
| Slow or distant grantors (R26, O3, O8) | A refill that is logged cannot be quicker than a commit |
| A line past a peer's limit (O19) | Its reads are refused as unavailable, as the manual says. It takes eight full runs of one peer that all still hold units |
| Queued reads have no bound in number | Each is its caller's own call, and wakes once in 750 ms. Once the searchers run out of peers, only 64 may wait longer than that. A bound before then would refuse reads that outlast a short outage |
| Fetches that fail are not counted | They put nothing in the cache, and at most 16 run at once. The holder could ask the source the same for nothing |

## Tried later

These used release builds of 0ad7ce47. Only the first row had idle cores.

| Entry | Tried | Outcome |
|---|---|---|
| Overload, surges, 30% of peers lost (R1, R3, R4) | [The three failures, and four overloads](runs-on-idle-cores.md) | Every backlog cleared. The brief's rate needs many machines, and stays among the limits |
| The reads that `leader-and-peer` missed | Again, at a load of 100 to 135 | Void, with 2,894 missed and none refused. Syncs took 14 to 31 ms, and logged refills 62 ms at the median. The misses grew for as long as the peer was away. That fits [the known limit](a-leader-and-a-peer.md): with 16 units left, 800 reads a second need a refill within 20 ms. A third run, whose generator kept time, missed none: 0.106% were late, against a target of 0.1, and the longest took 262 ms |
| A stuck leader lasts 5 s (R30) | The leader's syncs took 10 s, under 1,200 reads a second | No read was late, as the followers commit without it. A stuck consensus thread was not played |
| A stalled mirror loads the publisher (R35), and a mirror holds a read (R36) | Both repeat, with an on-demand mirror | Open: [the first](bugs/stalled-mirror-fetches-twice.md), [the second](bugs/slow-fetch-holds-read.md) |
| Memory for a week of versions (R48) | 1,897 versions of 1,000 files, each with one change | The publisher grew by 13 KB a version, and a mirror by about 43. Neither levelled off, at 29 and 108 MiB, which is still below the limit on [loaded folders](loaded-folders.md). `prune` took 9.5 s. A week was not reached |

## Tried last

These used release builds of a21cac83 beside other work, at a load of 80 to 100. The generator was under 8 ms late at p99, unless a run is called void.

| Entry | Tried | Verdict |
|---|---|---|
| A leader that falls under a crowd's load (R16) | On a paused clock, at 2 to over 10 times the leader's packets | **Open.** Reads are late from 4 times on, and some are refused at over 10: [the figures](bugs/late-reads.md) |
| A slow server keeps its readers (R25) | One of four on-demand mirrors was stopped for 80%, and for 96%, of every 5 ms, under 13,000 reads a second | **No broken promise at this size.** Readers do leave slowly: it lost about 45% of its reads in 12 s. But it kept up, no read was late, and the longest took 90 ms. A server that cannot keep up was not reached |
| A first burst of revocations (R33) | Two bursts of 200, among 20,000 capabilities and under 8,800 reads a second | **Not seen.** Revocations took 15 ms at the median and 27 at most, and no read over 29. The first sighting had 500,000 or more on separate machines. A set-up with 200,000 was refused as overloaded here |
| A leader that fails under load (O10) | `speed/leader-killed` and `leader-paused`, cut to 24 servers and 13,000 reads a second | **Timely at this size:** no read was late in four elections, and the longest took 116 ms. The full `leader-paused` was void again. At a crowd's load it is R16, and open |
| Cold reads on a spinning disk (O43) | A throttled disk with a full queue | **[Real, and open](bugs/cold-reads-hold-cached-ones.md)** |
