# A fleet on a paused clock: the collapse, and the surge's waits

Partly replaced by [waits for units](waits-for-units.md): grantors no longer have turns of a second.

## The problem

[On 213 machines](homes-and-lines-on-213-machines.md), 400 peers and 1.1 M reads a second collapsed from a cold start, while the grantors' processors were 43% busy. With 100 peers the surge's p99 was 1.7 to 2.1 times a plain server's.

That run's timeline gave one clue. From 8.5 to 15 s reads fell to a tenth and refills took seconds, but revocations took only 100 ms. So the log was not stuck.

## The model

`crates/grantor/tests/group/fleet` has real grantors, mergers, links and budgets on a paused clock, with 2,000 jobs. [The forecast](forecast.md) has no links or elections, and its checks cost nothing.

| Part | Made up as |
|---|---|
| A grantor's machine | 70,000 packets a second, bare ACKs included. Each waits a random 0.8 ms, divided by the idle share |
| Stolen time | A fifth of the peers and one grantor stop for 30% of the time, 8 ms on average |
| The leader's thread | 100 ns for each byte of a batch. This is a guess. It delays pings too and drops nothing, so it is harsher than the real one |
| Readers | A sketch of the scheduler, with 23 open reads at each home. Bursts are more uneven than the lab's |
| Misses | A fifth of the reads at first. Peers and fetches cost no processor time |

With 100 peers and two starved grantors it had 13,000 checks a second, 1.4 refills for 100 reads, and 1.9% of reads waiting, or 6.4% in the surge. The machines had 15,000, 1.3, 1.3% and 4.8%.
The *harsh* network has 60,000 packets, 1 ms, a starved leader and no misses. Each figure is one run of a few seconds, and a repeat moved a p99 by up to a third. `04a198a7`, `357053bd` and `7c40ba77` have the rules behind variables.

## The collapse

The model started cold without trouble. **It collapsed when the leader paused once for 300 ms.** A source has a line for each mirror that fetches from it, up to 160,000 in all.
After 75 ms with no answer, each batch of a peer reported all its lines. That kept the leader from answering.

| Rule | Reports a second, after the pause | Late in the second after next |
|---|---|---|
| As it was | 5.3 to 6.1 M | 98% |
| A silence repeats only the lines that are owed something | 4.5 to 5.7 M | 98% |
| **And a move or a new leader does not repeat lines for fetching that are at rest** | 43,000, then 16,000 | 0 |

Nothing recalls such a line, so it can miss only a revocation or a dismissal. Its receipt still binds it, and it reports within 10 s of its last fetch, and again after a minute.

We had suspected that reserves are earned too slowly. The model does not bear that out, as under 0.1% of its cold start is late. With syncs of 150 ms, though, 99% still are in the sixth second.

### Lines for fetching

| Rule | Refills for 100 reads: first second; second; next two |
|---|---|
| 8 spare units, and 8 more for each fetch | 31; 20; 10 |
| 48 at once, and no report while they would last a second | 30; 14; 3.9 |
| **The leader gives them in the first grant**, as the peer does not yet know what the leaf is for | 19; 7.3; 2.4 |

One logged refill for each new pair of mirror and source remains.

### A leader that cannot keep up

With a leader three times as slow, 50,000 packets and half of all machines starved, it still collapsed. A peer that took the leader for silent renounced its waiting lines and asked again, and each move repeated them all.
These are the sixth and seventh seconds of a cold start with one pause.

| Rule | Median wait, ms | Late |
|---|---|---|
| As above | Over 2,000 | 100% |
| After a move, a batch has 8 reports until one is answered | 1,336 | 89% |
| So does a batch that renounces | 546 | 63% |
| **That limit after a move only, and a peer whose checks are answered does not renounce** | 173 | 49% |

The third is simpler, but a deaf peer would then free its windows slowly. We kept the last, with 16 reports, which is about a peer's busy lines. Renouncing each line only once gained little, since its waiting reads queue it again.

## The surge

All rows have 400 peers and the harsh network. A server that counts nothing has a p99 of about 16 ms.

| Whom a check goes to, with rounds 2 ms apart | Waited | p99, ms | The leader's packets; a follower's |
|---|---|---|---|
| Each grantor for a second | 22% | 77 | 34,000; 24,000 |
| The next one each time | 16% | 35 | 31,000; 25,000 |
| The quickest lately | 18% | 38 | 23,000; 30,000 |
| A gap for each grantor, and the quickest that is due | 23% | 45 | 30,000; 36,000 |
| Only followers | 31% | 72 | 12,000; 40,000 |

On a milder network all had 7 to 9%. Ways that send more checks lose, as packets are what is scarce. We kept turns, but **a grantor that owes an answer is passed over**. That equals the second row for a busy peer, and costs a quiet one no bare ACKs.

| With all the rest | Waited | p99, ms |
|---|---|---|
| Before any change, two runs | 22, 24% | 51, 70 |
| Without borrowing | 23% | 47 |
| Without passing over | 12% | 39 |
| Without a first home making room unasked | 9.5% | 30 |
| All three | 9.4% | 29 |
| **And rounds an eighth of the gap apart** | 6.9% | 24 |

A quarter of the gap gained no more, and failed the test of a small card. Checking after an eighth of an allowance gained nothing.
A check of one round trip, asked of two grantors, was not built: it doubles the packets, or else waits a gap, which is as long as the round trip.

**Borrowing** is the main gain. A leaf reads at most its allowances in each cycle of checks, and 16 of its 64 lay idle. Now a home takes a quarter more while over a sixteenth of its reads need it.
Keeping those for good would [starve a leaf whose homes all freeze](units-at-several-homes.md). But a part could shrink only by returning the whole reserve. So a report now names the peer's allowance, and the ledger lowers the part to it.
The search of reserves holds with that step, and finds three planted bugs in 8 to 10 steps: narrowing past a grant that is on its way, narrowing a line that has no reserve, and taking an allowance from a late update.
With a sixty-fourth for a threshold, a third fewer reads waited with 100 peers, but calm leaves would borrow too.

### On the machines

One run each, of a build that also had changes to the scheduler and the routes, on a calmer fleet. It lacked the rules for a slow leader, and those below.

| | Before | After |
|---|---|---|
| `cooperative`, the surge: waited; p99 against plain, without starved readers | 3.4 to 4.8%; 1.7 to 2.1 | 0.8%; 1.25 |
| `small-reads`: late; a logged refill's p99 | 49%; 5,112 ms | 14%; 250 ms |
| `lost-peers`, 30% frozen: late, without starved readers | 0.012 to 0.024% | 0.056% |

The last row may be the price of borrowing. In `small-reads` 38% of the surge's reads still waited for units, on servers whose processors were full.

## Later trials

- **The gap stuck.** One stall could set it to 40 ms and beyond, and it then halved every 3.5 s. Now it at most doubles, and narrows quickly down to 13 ms. Narrowing ever faster, as the leader's interval does, raised a check's p99 at a small card from 24 to 88 ms.
- **A reserve is topped up later.** At a fixed quarter, refills fell from 1.07 to 0.90 for 100 reads, and a leader's pause made 0.19% late and not 0.08%. Five sixteenths made reads wait with commits of 250 ms. So the point is now 250 ms of reads and two commits. That gives 1.00 when calm and 0.78 in the surge, without fetches.
- **Sparing a crowded leader was built and removed** (`7130f645`). Peers passed it over while its gap was the widest. With 20,000 other packets on it, it passed 49,000 and not 52,000, and 8.0% of reads waited and not 7.4%.

| Segments a second in `small-reads`, after the first changes | Busy devices: data; bare ACKs | Grantors | Idle devices | Handshakes |
|---|---|---|---|---|
| The busier follower, first 4 s | 25,196; 15,061 | 8,086 | 11,674 | 1,425 |
| The same, 20 s later | 26,358; 2,727 | 7,834 | 1,996 | 24 |
| The leader then | 40,830; 7,067 | 9,107 | 514 | 4 |

Checks were about 20,000 of each grantor's. The rest of the leader's are batches and mergers, which we did not count apart.

## What else was looked at

- **After all grantors pause for a second**, the model serves 3.3 times the offered rate, and is timely again in 0.4 s. [The known late reads](bugs/late-reads.md) stay open.
- **Revocations** took 15 ms against release 0.5's 8.7. But 0.5 took 21 in another run, and both releases mostly took three to four round trips to a grantor. Two runs of the new one took five. Later runs took 9.2 and 11.5 ms. So we put it down to the machines, without proof.
- **The storm**, `bench refill --peers 1000 --rate 100000` on twelve cores, still misses its 50 ms in five runs of six.

| Cores: grantors; peers | Peers' cores busy | Batches through mergers | Moves | p50; p99, ms |
|---|---|---|---|---|
| 6; 6 | 5.7 | 99% | 8 | 13; 37 |
| 6; 6 | 5.7 | 97% | 21 | 24; 65 |
| 6; 6 | 4.8 | 61% | 75 | 44; 116 |
| 6; 4 | 3.6 | 41% | 284 | 66; 158 |
| 2; 10 | 7.3 | 95% | 59 | 13; 122 |
| 2; 10 | 7.0 | 94% | 193 | 14; 257 |

The p99 rises with the peers that change their seats, and the peers or the grantors were short of cores in every run. So twelve cores cannot judge that target. We did not show which causes which.

## Its tests did not replay

The loads and the network had seeds, but tokio chose among ready branches with dice of its own. So each run had other figures. In 44 runs here, the test of weak grantors had 0.6 to 4.3% late after the kill, against a limit of 5. On another machine it failed 2 runs of 10, and which check failed was not kept. So the product does cross those limits on some draws.

The three tests now seed the runtime, as the simulation does. Their limits are as they were, and the seed is the first that was tried. Three runs gave the same figures to the last digit.
