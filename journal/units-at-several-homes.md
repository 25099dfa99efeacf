# Units at several homes, and reserves against logged refills

Partly replaced by [a fleet on a paused clock](a-fleet-on-a-paused-clock.md): homes now borrow the last units, and a trim leaves the reserve.

## The problem

A reader now sends each read to one of three homes. The allocator took such a leaf for a hopper, and in the prototype 29 to 48% of its reads waited for units.
A third of a window also lasts too briefly for a refill through the log. Reserves and checks should mend that, but a crash then costs more units. So we built both.

The logged design is `456775aa`. It is also any later commit whose peers do not call `Budget::with_reserves`, since light and hopping leaves still use all of its code.

Figures are from `countdown-lab forecast --stay`, unless they say otherwise: 12 s of `group-sixth.toml`, which is 333 agents at 300 to 800 reads a second on 56 peers. Each sync has 2 ms added.
On the *quick* network a message takes 1 ms plus a random 0.5, and on the *slow* one 1.2 plus 1.3. The reader is blind: each burst goes to either of two homes that its shot prefers.
The real one knows what units each home has, so it should wait less. Waits are in ms.

## Reserves against logged refills

These are for `44b84322`, with seed 4242, and the first split below. Each cell has the reads that wait, and the p99.

| | One home, logged | One home, reserves | Three homes, logged | Three homes, reserves |
|---|---|---|---|---|
| Quick | 0.15%; 0.1 | 0.05%; 0.1 | 6.6%; 12 | 0.41%; 0.1 |
| Slow | 1.6%; 2.8 | 0.07%; 0.1 | 15%; 25 | 1.0%; 0.3 |
| Quick, with 20 ms added to each sync | 25%; 68 | 0.16%; 0.1 | 54%; 74 | 0.92%; 0.1 |
| 10 ms each way, also between grantors | 15%; 25 | 8.4%; 17 | 46%; 60 | 31%; **180** |
| Quick, and the leader stalls for a second: late | 16% | 2.9% | 15% | 3.8% |
| Slow, and 30% of peers freeze: late | 12% | 0.001% | 1.4% | 1.5% |
| Quick: logged refills for 100 reads | 7.2 | 0.58 | 13.2 | 1.7 |

We keep reserves. Their one clear loss is the p99 of three far homes: a plain line may take most of the window for reads that wait, and an allowance stays a third.

**Three homes miss the target of one logged refill for 100 reads.** A reserve is a second's reads, and is topped up at half so that it outlasts a change of leader. So each line needs two refills a second,
and three lines at 510 reads need 1.2 for 100. We put the rest down to the cold start and uneven seconds, but did not count them apart. Only a larger reserve would meet it, and that would break the bound on what a crash forfeits.

### On real processes

On 213 machines, with three homes and one run each, reserves won too. These leave out readers on starved machines, except for the last column.

| | Calm: p50; p99 | Surge: p50; p99 | All reads: waited for units, calm and surge; logged refills for 100 |
|---|---|---|---|
| Logged | 3.1; 26 | 4.2; 39 | 7.2 and 14.5%; 13.7 |
| Reserves | 2.6; 16 | 3.3; 30 | 1.0 and 4.8%; 1.0 to 1.3 |

With every reader counted, the surge was worse with reserves: a p99 of 80 against 56, and 0.44% late against 0.12%. That is not traced.

On six cores of one machine, 16 jobs read from 6 mirrors with one home each, under an early version of the scheduler. Each cell has two seeds.

| Added to each sync | Logged: p99 | Reserves: p99 | Logged: refills for 100 reads | Reserves: the same |
|---|---|---|---|---|
| 2 ms | 2.6, 2.6 | 1.8, 1.4 | 8.1, 8.0 | 0.37, 0.38 |
| 20 ms | Collapsed, 18 | 57, 2.8 | 8.3, 9.1 | 0.61, 0.38 |

With quick syncs the grantors used 0.3 cores, against 0.75. The first seed's trouble with slow syncs is not traced: 60% of its logged run's reads were missed.

**Overload takes reserves away.** With 400 peers on full processors, there were 2.5 to 9.4 logged refills for 100 reads. From reading the code, we suspect reads that overflow to a peer which is no home.
Its line is parked, and the recall takes the homes' reserves, since a part of the window shrinks only by giving units back. Letting a peer lower its allowance by a report would avoid that. It was not tried.

## How to divide the window

The plan was 54 units, divided by use. A line's use was its reads in the last second. All rows are on the slow network, with three homes and reserves, at `4dcba489` with changed constants.

| Split | Seed | Syncs of 20 ms: wait; p99 | Checks 10 ms apart: wait | 30% frozen: late; reads missed |
|---|---|---|---|---|
| 54, all by use | 4242 | 3.5%; 28 | | 1.7%; 6,067 |
| 54, half by use | 4242 | 1.6%; 4.6 | | 1.4%; 9,041 |
| 54, half by use, and no line is ever trimmed | 4242 | 1.3%; 1.8 | | 3.2%; 10,195 |
| 54, evenly | 4242 | 1.2%; 1.1 | | 0.94%; 1,840 |
| 54, half by use | 77 | 1.8%; 5.9 | 2.0% | 1.5%; 9,187 |
| 54, evenly | 77 | 1.4%; 2.2 | 2.0% | 1.4%; 7,361 |
| 51, evenly | 77 | 1.7%; 3.4 | 2.6% | 0.33%; 469 |
| **48, evenly** | 77 | 2.1%; 4.6 | 3.3% | **0; 0** |

**Dividing by use was a wrong guess.** A reader turns to another shot every 20 reads, and a part follows a second later, so the home that is needed next has the least. We expected use to win once readers stay
for 3,000 reads. It did not: 3.9% waited with all by use, 1.6% with half, and 1.5% evenly. On logged refills it was 15.5% with half against 13.8%.

**48 rest, and not 54.** With 30% frozen, one leaf in 37 loses all three homes. We take those for the leaves that miss: ten units cannot carry one. The price is about a point more of reads that wait when checks are slow.
It also leaves one rule for any number of homes: together they get three quarters of what other runs leave.

That last clause was its own change, `4dcba489`. By itself it gained little: late reads went from 1.48 to 1.40%, and the p99 recovered after 3 s and not 4.

A home that holds a quarter more than its share is told to trim, in the answer to its own report. We did not build pushing that to it, since a busy line reports twice a second anyway.

## Credit stays

Only leaves that hop use credit, and checks do not help them. It costs 477 lines, and 2,022 of tests. This is `hopping-sixth.toml`, with credit switched off by raising `MIN_SURPLUS_FOR_CREDIT`. Each cell has the p50 and the p99.

| Network | With credit | Without |
|---|---|---|
| 0.1 ms each way | 0.29; 0.56 | 4.4; 7.6 |
| The same, with 5 ms added to each sync | 0.29; 2.3 | 8.7; 14 |
| Quick | 7.4; 13 | 15; 24 |
| Slow | 14; 27 | 24; 41 |

Without it the leader also sends half as many notices again. A job hops wherever its shots lie on different servers and there is no on-demand mirror, which is ordinary. So credit earns its lines.
Hopping leaves are as quick with reserves on as off: the p99s differ by at most 2%.
