# The three failures and the crowds, on 214 machines

## The questions, written before the runs

1. Do the promises hold through `failures.toml` on separate machines, and which of its faults make reads late? It has run only on one machine, at a fiftieth of its size or less.
2. What do `premiere.toml` and `crowded-group.toml` show with homes and checks?
3. Which thread is full when `small-reads.toml` collapses from a cold start? [The last fleet](homes-and-lines-on-213-machines.md) recorded only whole machines, and its grantors were 43% busy.

One machine cannot say. It carries 60,000 of these reads a second, and its round trips are a hundredth of the fleet's. The tail does not show on 50 machines.

A second fleet then asks: do the fixes for what the first showed, each made on a model, hold on real machines? That decides whether the full size is worth a try.

## The runs

*Before* is f5cbac83, on a fleet that cost 70 core-hours. *After* is 6d98e3a0, on another that cost 93. **So the machines differ as well as the code**, and each cell is one run. The second fleet's round trip to the leader was 1.9 to 5.3 ms at the median, and the first's 2.3 to 7.6.
No fleet ran one fix alone: those gains are from models, in each fix's own entry. Waits are in ms, and *late* is 200 ms or refused.

In `failures.toml` the cut was real: each remote server dropped its own packets for 10 s. The two crashes were kills by the lab, and not losses of power.

| Late, of all readers | Before | After |
|---|---|---|
| `failures`: the storm | 0.11% | 0.011% |
| 2,500 capabilities are revoked, with a third of the servers away | 0.47% | 0.07% |
| The leader is killed in the surge | 34% | 0.32% |
| Two seconds after all grantors paused | 5.3% | 0.87% |
| Refills at p99 | 606 | 58 |
| Verdict | Safety held; refills and refusals void | Every check passed |
| `small-reads`: first 10 s; next 16; surge | 93; 61; 21% | 72; 6.6; 5.0% |
| Logged refills at p50; p99 | 250; 4,588 | 46; 250 |
| `premiere`: the crowd's first 2 s; later | 56; 0.95% | 8.3; 0.04% |
| Its bystanders | 2.5% | 0.29%, and 0.25% before it |

The worst leak was 17. `failures` passed with 4,908 missed reads in its record, which its check excuses for the faults around them. `premiere` failed both times, on its first reads, which took 467 ms at p99 afterwards.

### What the first fleet showed

- **No thread was full in the collapse.** We had guessed the leader's. Its two busiest were at 53 and 41%, and the followers answered queries for routes at 40 to 56% for over 20 s. The machine's tunnel was at 70 to 80%, with 130,000 to 185,000 packets a second. So packets are the scarce thing, and what slowness sets off must send fewer.
- **The leader's death stopped nearly all reads for 0.8 s**, although checks need no leader, and one idle machine had shown 20 ms. We guessed at work that a new leader does for each capability. It was 2,000 idle laptops, which all turned to the survivors in that second and filled their network.
- **A backlog took 5 s to clear**, with servers 46% busy.
- In `crowded-group.toml`, 30,000 devices joined in 6.6 s with no failure or election. But 2,342 commands failed while a million capabilities were made, and revocations took 1,507 ms at p99. The one machine of its 400 guests was starved and ran seconds late, so the run is void. It did not run on the second fleet.

### The steady load, afterwards

Readers on starved machines are left out, for the plain server too.

| `cooperative.toml` | p50 | p99 | Plain | Times plain | Waited for units | Logged refills for 100 reads |
|---|---|---|---|---|---|---|
| Calm | 2.62 | 13.8 | 2.30; 14.1 | 1.14; 0.98 | 0.3% | 1.2 |
| Surge | 3.46 | 28.2 | 2.88; 22.5 | 1.20; 1.25 | 0.8% | 0.9 |

None was late in the third second. In `lost-peers.toml`, under 0.001% were late with one server slowed, frozen or killed, or 30% killed, and 0.056% with 30% frozen. None was refused.

**Readers on starved machines still fare worse than plain ones.** With them the surge has a p99 of 74 against 44, and 2,817 reads were refused, where the plain server's longest wait was 410.
A new job's first reads took 31 ms at the median and 121 at p99, and a revocation 12 and 31.
