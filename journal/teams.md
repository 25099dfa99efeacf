# Teams

## The problem

Countdown knew only devices. In a trial with 225 of them, removing an artist's laptop left that artist's other two devices with live grants. Removing a vendor's lost laptop revoked all twelve of its
colleagues, as their capabilities were delegated from its own. An autoscaler had to be a full administrator, and a node could not remove itself.

Only the chosen designs were built. The others below were judged by reading the code that they would change.

## What holds a team's grant

| Option | Verdict |
|---|---|
| A new kind of holder in each capability | The record is stored, and may gain no field. Every query and audit row that names a holder would need a second case |
| A manager holds it, and delegates | That is the lost laptop again |
| A grant for each member | It has no shared count, and every join would have to issue all of them |
| **A record among the devices, named `team:NAME`, that no key opens** | Chosen. `crates/counts`, the allocator and the peers did not change. Top-ups, fences, `revoke --holder`, `usage` and the audit work on it as they were |

Its key is a hash. Zeros were the first thought, but they encode a point of low order, and nothing should rest on how strictly signatures are checked for those.

## How a member reads with the grant's id

| Option | Cost |
|---|---|
| Each tool first asks what an id is | A round trip before the first read of every job, in a team or not. `Client::capability` could no longer be free |
| The leader maps a grant and a reader to a leaf | Lines, seals, claims and recalls all name a capability, so this reaches the code on which the promises rest |
| **The routes name the leaf** | Chosen. Eight bytes in each answer. A member's very first use is refused with `NoLeafYet`, draws, and asks again. Later programs on that device pay nothing |

The leaf is pooled, and its own count is the largest there is, so a top-up of the grant reaches it. Its limit on leaves is read from the grant for the same reason.

## What drawing nearly broke

A right to draw is access that no capability shows yet. Each of these needed a rule:

- `revoke --holder` would have been undone by the member's next read. So the ledger records one leaf for each member and grant, or that it may have none. A renewal of the grant hands that on.
- A backup may predate a member's removal, and the next grant to the team would let it in unnamed. So a restore treats membership as a role, which only trusted devices keep.
- Devices that come and go could each leave 64 units on a silent peer. Those count against the team's limit on leaves until they are back.
- A write capability may replace only what it wrote, and each member has its own leaf. A render that was retried on another node exited 2. The receiver now asks for the leaf's parent, once for each connection.
- A manager could have used up the million devices that a group ever admits. Teams now stop at 900,000. A fleet of 2,000 new nodes a day gets there in 450 days, and nothing yet forgets removed devices.

A manager is one more kind of role in the chains of givers. So an administrator who is removed leaves no manager behind, and the receipt names it with no new code.
`leave` ends what `remove` would. Otherwise an administrator could keep its puppets by leaving first.

## Last contact

| Option | With 30,000 devices |
|---|---|
| Log it every minute | Followers must forward what they saw, and an idle group never stops writing its log |
| Log it every hour | Too coarse for `--idle 30m` |
| Each grantor's memory | Free, but a rolling restart would blind `--idle 30d` for a month |
| **Memory, and a file in the grantor's home** | Chosen. Three bytes in each hello, and no entry or packet. By calculation the file takes 1.3 MB, and it is written once a minute |

The price is that `--idle` needs every grantor. A sweep that removes a live node is worse than a late one, so each doubt counts as contact: a new grantor's short record, and a connection that was open when its grantor stopped.

## Figures

Release builds on one machine, with three idle cores for the three grantors and three for the nodes. Other work shared the disk. In `countdown-lab bench fleet` every leaf has units on a peer at the removal.

| Nodes | Grants | Runs | All have joined | The removal is acknowledged |
|---|---|---|---|---|
| Target: 2,000 | | | 10 s | 50 ms |
| 2,000 | 1 | 5 | 0.41 to 0.45 s | 8.5, 12.3, 12.7, 15.4 and 16.9 ms |
| 2,000 | 5 | 1 | 0.57 s | 53 ms |
| 2,000 | 20 | 1 | 0.49 s | 156 ms |
| 10,000 | 1 | 1 | 2.04 s | 64 ms |

The removal grows by about 4 µs for each leaf that has units out, since its receipt must count them. So it passes 50 ms at about 10,000 busy leaves. That was not profiled.
Drawing 2,000 leaves took 0.10 to 0.15 s, and asking for 2,000 last contacts 3 ms.

With 2,000 real `countdown join` processes, 200 at a time on the same six cores, three runs took 3.9 to 4.1 s. The whole `remove --team` command then took 15 to 18 ms, with no grant.

## Do the tests notice?

Twelve rules of the ledger were switched off, one at a time. Eleven made a test fail. Without the check that a delegation stays within the team, the run hung and was killed.
Two tests were added just before, for rules that reading showed to have none: a revocation during a renewal, and a member taken out during a sliced delegation.

The simulation's first 40 seeds with fleets passed, with 369 joins and 213 removals of a team. A later run failed in one seed, on [a late refusal](bugs/backlog-refused-after-ten-seconds.md) of a holder that was in no team.
