# Reserves and checks at the peer

Partly replaced by [a fleet on a paused clock](a-fleet-on-a-paused-clock.md): the choice of a grantor and the time of a top-up have changed.

## The problem

Every twelfth read cost a logged refill. With syncs of 20 ms, 14 to 16% of a steady job's reads waited, and each change of leader stalled every job. [The ledger](reserves-in-the-ledger.md) now sets a second's reads aside, and [any grantor](checks-at-the-grantor.md) renews a peer's allowance. This is the peer's side.

## Decisions

The alternatives in this table were argued, and not built.

| Question | Chosen | Instead of |
|---|---|---|
| What an answer renews | Each line, to the served total noted when that check left. The last 64 checks are remembered | The total at the answer, which passes the receipt. It is a planted bug |
| When to check | When any line has spent a third of its allowance. One check is for all lines | A timer, which costs packets when idle. Half, which leaves less time to ask a second grantor |
| Which grantor | Each in turn for a second, passing over one that owes an answer | Another for each check: each answer would then need a bare ACK. One for good: a restarted grantor would get no peers back |
| When a check is late | Twice the usual time plus four deviations, and at least 5 ms. Retries back off to 100 ms | The link's pings, which take 100 ms to find a silent grantor. 48 units last 60 ms at 800 reads a second |
| A reserve's size | The reads of the last second, counted in 16 parts. Each report gives back any excess | A smoothed rate, which can be more than any second had, while the bound on forfeits is a second |

A reserve first reported at half, with a batch of its own. It now rides with any batch from half on, and gets its own at three eighths. By arithmetic, a peer with 15 busy lines then sends 8 batches a second and not 30. That gain was not measured by itself. The cost: with commits of 400 ms, 8 to 11% of reads waited in the budget's stories, and none at 250 ms.

## What went wrong

| Found by | Fault | Fix |
|---|---|---|
| Random histories, seed 22 | While another line waited, a home got a reserve and a recall in one update. It gave the reserve back, and got it again, for ever | Under contention only a need earns a reserve. The first guess, that the recall took waiting reads' units, changed nothing in that seed |
| Looking for why many lines had no reserve with 400 peers | A recall set a line's recent reads to 0. With a backlog and commits of 170 ms, they never again reached its need, so it got no reserve and every read waited | Recent reads outlast a recall. 30 stray reads then made 328 reads wait, within one second. Whether this was the cause on those machines is not known |
| Random histories, seed 5 | That fix let a line whose reader had gone ask for a reserve, and give it straight back | Only a line that is in use names its recent reads |
| The simulation | [Lost checks ended all checks](bugs/lost-checks-end-all-checks.md) | |
| The fuzz target, with its new seeds | Two maps of format 7 allocated whatever length a snapshot claimed | They are read like the other maps |

The simulation catches all seven planted bugs of checks: one by a story, and the others first at seeds 0, 0, 9, 11, 13 and 107.

## Measured

One machine, six cores that were kept for timing while the rest were overloaded, and one home for each job. Commit 5085edd7 without LTO ran in alternation with 0.5. Waits are in ms.

`scenarios/speed/steady.toml`, cut to six jobs of 800 reads a second, three runs each:

| | Logged refills for 100 reads | Checks for 100 | Reads that waited | p99 |
|---|---|---|---|---|
| 0.5 | 7.3 to 8.0 | | 19%, 0, 0 | 770, 1.05, 1.47 |
| 0.5, syncs of 20 ms | 9.6 | | 16, 14, 14% | 25.1, 18.9, 21.0 |
| Reserves | 0.2 | 4.1 | 0 | 0.80, 0.93, 0.72 |
| Reserves, syncs of 20 ms | 0.2 | 4.1 | 0 | 1.01, 1.15, 1.89 |

In the first run of 0.5, refills took up to 870 ms. The shared disk is the likely cause.

`steady-faults.toml` kills, freezes and cuts off a grantor twelve times:

| | Jobs | p99.9 | Longest wait |
|---|---|---|---|
| 0.5 | 6 | 32.8 | 55 |
| Reserves, twice | 6 | 3.1, 4.7 | 8, 15 |
| 0.5 | 20 | 37.9 | 65 |
| Reserves, three times | 20 | 385, 7.7, 46.1 | 705, 19, 86 |

So two of five runs missed the target of 50 ms.

- In the run with 86, the peers' waits for units were 16 ms at p99.9, and the load generator itself ran 11 ms late at p99.9. The rest was not traced.
- In the run with 705, a compiler was on the same cores, and the generator ran 31 ms late at p99. Readers then moved between peers, got advances as hoppers do, and up to 19% of reads waited for units. So a starved reader that moves loses what reserves give it.

One leaf at one peer at full speed, and leaves that hop over 200 peers, were not timed here.

## Grantors' faults on an idle machine

Release 0.5 and 152b84cc took turns at `scenarios/speed/steady-faults.toml` on 32 idle cores, three times each. A run kills, freezes or cuts off a grantor twelve times, under 16,000 reads a second. The target is that no read waits 50 ms, and it was met.

| | 0.5 | 152b84cc |
|---|---|---|
| The longest wait, ms | 66, 59, 70 | 20, 10, 11 |
| p99.9 | 37, 31, 39 | 2.4, 2.8, 2.6 |
| p99 | 2.1, 1.9, 2.8 | 1.6, 1.8, 1.7 |
| Refills for 100 reads | 7.5 | 0.65 |
| Processor time, s | 150, 148, 150 | 131, 143, 140 |
