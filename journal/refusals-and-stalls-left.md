# Refusals and stalls that had no script

These entries of release 0.4's lists of known bugs concern entitled reads. Each is given with what was tried. The runs used debug builds on 32 cores at a load of 70 to 230, so their waits prove little. Each scenario was played once.

## Tried

| Entry | Tried | Outcome |
|---|---|---|
| Reads that wait for a slow disk (R21, O17) | A mirror's disk hung under 150 reads | Beside a publisher all were served within 5.3 s. With no other copy all outlasted 4 s, and 14 s refused them, naming that peer or no peer. Reads that had given up were [charged](bugs/cancelled-load-is-charged.md), which is mended |
| Joins in a crowd (R5, R34) | 30,000 joins at grantors on one core | Giving up early is [mended](bugs/joins-give-up-in-the-queue.md). Many still wait out their two minutes there, and are told "overloaded" |
| Restarts and double faults (R27) | `all-grantors-restart`, `majority-returns`, `leader-and-peer` | The first two missed no entitled read, and stalled for 301 and 509 ms. The third was void: 655 reads were missed, with a stall of 2.6 s. Not traced |
| Recovery after an outage (R28, O2) | `short/deep-tree`, `short/fan-out` | Both passed, with no read refused and nothing stranded. The longest stalls were 313 ms and 1.2 s. The full scenarios were not played |
| A storm's start (R24, O9) | `short/refill-storm` | No read was late. That is far below the brief's size |
| A failing relay (R31) | `relays-fail` | It passed |
| Following readers that waited seconds (R32) | `faults/living-show` | It passed, with a longest stall of 429 ms. One read of 166,768 was refused, and was not traced |
| A relay that never rings (O34) | Its test in `tests/cli/relays.rs` | [Mended](bugs/silent-relay-hides-idle-peers.md) earlier |
| One file sent twice by the publisher | Its test, eight at once on two cores, with each choice of the publisher logged | It showed in two. Each logged choice followed a mirror that was silent, avoided or short of units. That is the failover which keeps reads within 200 ms, and only [thin publishers](thin-publishers.md) are spared it. It stays, and the test can fail on a starved machine |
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

## Open, and not tried

| Entry | Why not |
|---|---|
| Overload at the brief's rate, surges, 30% of peers lost, a leader that falls under load, a first burst of revocations (R1, R3, R4, R16, R33, O10) | They need idle cores, or many machines |
| A slow server keeps its readers (R25), a stuck leader lasts 5 s (R30), a stalled full mirror loads a laptop (R35), a lying mirror holds a read for a minute (R36) | No time. Each costs time, and refuses no read by itself |
| Memory for a week of versions (R48), cold reads on a spinning disk (O43) | No time, and no such disk |
