# Following

Each publication needed a new grant, id and mount for every reader. A capability that follows must move with its share at a cost that does not grow with the number of
capabilities. It must read nothing from before its issue or after its revocation, and 30,000 idle ones must cost the leader no packet. The options in the tables were weighed by
reasoning, and only the chosen ones were built.

## In the ledger

| Option | Why not |
|---|---|
| Write the new root into each record | A million records twice a second, under `--watch` |
| A flag on the record | Format 3's layout is frozen. A side table would have to be copied in grants, delegations, bulk issues and renewals |
| Keep only the 16 versions that mirrors use | That is 8 s under `--watch`, less than a walk of a large share |

The record's root is a marker, `NEWEST`, which all of that code already copies. A child that is pinned gets a real root and date, and so counts as a grant for `prune`. A share with
followers keeps its last 1,024 versions, each with its audit row. Issues and fences already have rows, so "what has it named" is two comparisons. A fence freezes a whole subtree at
its own entry, and the sweep writes each record's last version as it passes.

The record that is being renewed is marked only after its fence has come down, and would have named the versions in between. It is frozen when the sweep starts.

## At a peer

| Option | Why not |
|---|---|
| The root in a line's terms, pushed at each publication | Work for every open line. The leader's ledger also runs ahead of the log, so an advance could name a version that never commits |
| The peer serves any version of the share that it has | A new follower could read old versions, and a revoked one's last 64 units new ones |
| The holder shows a grantor's signature | One signature for each capability and version |
| Infer it from the order of notices | It ties following to the refill protocol, and a dispenser's units outlive a revocation |

The request names a version's number, and the peer asks the grantors. A yes holds for good, so it is cached, and any replica may give it. One question also covers the share's other
recent readers, so a version costs a peer about one. Refills did not change at all.

Two faults of the first version:

- The question waited as a disk read does, which cannot be cancelled. `faults/living-show` had one stall of 1,502 ms, the question's time limit. That made us write a story in which a peer has
  units and is cut off: the read took 1,528 ms, with a mirror in reach. It now waits as for a unit, and the peer's pong says when the answer is overdue. That stall has not come back in five runs,
  but we did not prove that it had this cause.
- The question came after the unit, and always cost the grantors a round among themselves. Seed 1537 took 212 ms for a first read. The peer now asks while the read waits for its unit, and only a "no" needs that round.
  A new job's first reads went from 10.2 and 11.0 ms in the median to 9.0, 6.4 and 5.9. Pinned ones took 3.5 to 5.6.

## At a holder

| Option | Why not |
|---|---|
| Poll | 30,000 questions a second |
| A query that is answered late | The link takes an open call for a stalled grantor, and each version costs a request as well |
| Peers pass versions on | A peer may lie or withhold, so it needs signatures and a fallback. One laptop may be a share's only peer |

A link subscribes at its grantor, and moves away if that one leads. Each replica looks at its own ledger every 100 ms, which keeps thousands of wake-ups off the thread that commits.
It also finds revocations, so a follower's mount or gateway no longer asks for its status each second. With 300 subscribers, 20 versions and an idle minute, the leader passes no more
packets than the publisher's own.

`time-following` on a busy machine, from sending a publication to a link's hearing of it, 20 versions each:

| Links | Median | p99 | Longest |
|---|---|---|---|
| 1 | 59 ms | 91 | 99 |
| 10,000 | 97 | 169 | 178 |

An idle link notices a silent grantor only at its heartbeat of 5 s. In one run of six, readers stayed 1.7 s behind, presumably at the paused grantor. A heartbeat of 1 s would cost each
replica 15,000 pings a second, so it stays. Two replicas have room for 32,768 connections, so with one of them down the leader takes its share of 30,000 subscribers.

## Open files

Caches belong to one version, and a handle that moves hands each call to one that is fixed. A fixed read whose version was pruned looks the path up in the newest, and carries on there if the hash is
the same. Without that, `prune` would break every file that a mount had open.

HTTP has no open files. `If-Match` would have been enough for Python to fail, but not to go on, and ffmpeg sends no validator when it seeks. So the gateway takes `?hash=`, and redirects ffmpeg there.
The first try still mixed two movies: ffmpeg 5.1 does not remember a redirect that says `no-store`, and goes back to the first URL at each seek. Other tools that seek with no validator can still mix versions.

## The main job

`load` with 8 leaves of 16 readers and 4 KiB reads, six alternating runs of 2 s on a busy machine. Medians of processor time for a read, with the range:

| Capability | Client, µs | Peer, µs |
|---|---|---|
| Before (`c6c8c48`) | 8.7 (7.8 to 10.5) | 10.2 (9.7 to 11.7) |
| Pinned | 8.7 (7.5 to 9.8) | 9.9 (8.9 to 10.9) |
| Following | 9.5 (8.2 to 10.7) | 10.2 (9.0 to 10.9) |

## Checking

A fifth of the simulation's seeds publish. The last 1,200 of them had 51,675 faults and 53,879 versions, and none failed. Planted bugs, each in 80 such seeds:

| Bug | Seeds that caught it |
|---|---|
| A revocation does not freeze | 78 |
| Versions from before the grant are served | 26 |
| A lagging grantor's older version is taken | 46 |
| A fixed handle moves | 80 |
| Only the first connection subscribes | 5 |

`faults/living-show` passed all six runs. Its peers have every version from the start, so mirrors that lag are covered only by the simulation and `tests/cli/following.rs`.
