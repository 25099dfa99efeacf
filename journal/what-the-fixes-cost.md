# What the fixes since release 0.6 cost

Release builds of 04a9c474 and 5e67e84e took turns, three times each, on 32 otherwise idle cores of an AMD EPYC virtual machine. Each figure is one turn. A command's is the median of three runs in that turn.

```sh
countdown-lab run scenarios/studio.toml --out OUT
scripts/time-commands.py target/release/countdown everyday --runs 3
```

| Work, in ms | Release 0.6 | 5e67e84e |
|---|---|---|
| `studio`: a read at p99 | 3.3, 3.7, 3.3 | 3.3, 3.4, 11.3 |
| `studio`: a refill at p99 | 1.8, 1.8, 1.8 | 1.8, 1.8, 6.0 |
| `studio`: a revocation at p99 | 3.5, 3.5, 4.1 | 3.1, 3.9, 12.8 |
| `revoke --wait` | 18, 17, 17 | 23, 17, 17 |
| `share` of 2,032 files | 84, 73, 79 | 112, 89, 100 |
| The same, unchanged | 61, 52, 57 | 68, 56, 61 |
| `get` of 2,000 small files | 457, 512, 472 | 689, 479, 486 |
| `get` of 32 frames | 246, 232, 246 | 335, 241, 247 |

`studio` passed every check in all six turns, at 30,000 reads a second with none late or refused.

A first `share` takes about a quarter longer. The other large differences fell in turns in which the machine waited for its host: 9 s of processor time in the new build's first, and 57 s in its third.

## At the end

dc8b71f9 has the last fix. It took turns with release 0.6 in the same way, with `scripts/time-writes.py target/release/countdown small large` too.

| Work, in ms | Release 0.6 | dc8b71f9 |
|---|---|---|
| `studio`: a read at p99 | 3.3, 3.5, 3.5 | 3.9, 3.5, 3.9 |
| `studio`: a refill at p99 | 1.9, 2.0, 2.0 | 2.2, 2.0, 2.4 |
| `studio`: a revocation at p99 | 3.6, 7.2, 4.2 | 6.1, 3.6, 5.9 |
| `revoke --wait` | 23, 23, 20 | 20, 22, 21 |
| `share` of 2,032 files | 110, 106, 93 | 121, 117, 115 |
| The same, unchanged | 75, 71, 67 | 73, 74, 72 |
| `get` of 2,000 small files | 505, 533, 509 | 502, 501, 518 |
| `get` of 32 frames | 286, 285, 286 | 277, 265, 266 |
| `put` of 2,000 small files | 2,332, 2,533, 2,437 | 3,166, 2,719, 2,938 |
| `put` of 2 GiB | 2,703, 2,913, 2,554 | 2,826, 2,582, 2,635 |

`studio` passed every check in all six turns. A `put` of small files takes about a fifth longer, and a first `share` a tenth. Neither was traced.
The new build's two slower turns of `studio` waited for the host for 11 and 6 s of processor time, and the other four for at most 3. One `put` of 2 GiB by 0.6 took 9.5 s, beside a `dd` of 6.6.

## The brief's three failures

Release builds of 04a9c474 and bea7a832 took turns in the same way, three times each, by `scripts/fault-scenarios.py 1 studio refill-storm deep-tree fan-out`.

| Scenario | Figure | Release 0.6 | bea7a832 |
|---|---|---|---|
| `studio` | Verdict | 3 passes | 3 passes |
| | A read at p99, ms | 3.2, 3.3, 3.3 | 3.4, 3.3, 3.4 |
| | A revocation at p99, ms | 3.8, 4.1, 3.5 | 4.1, 4.2, 3.9 |
| `refill-storm` | Entitled reads that were refused | 0, 0, 0 | 0, 0, 0 |
| | A read at p99, ms | 34, 143, 30 | 193, 42, 205 |
| | Refills a second, for 130,000 reads | 42,700, 42,600, 42,900 | 34,400, 34,100, 34,100 |
| `deep-tree` | Entitled reads that were refused, of about 400,000 | 74,012, 81,163, 79,529 | 58,200, 35,492, 45,962 |
| | Late or refused | 27%, 28%, 27% | 27%, 24%, 26% |
| `fan-out` | Entitled reads that were refused | 0, 0, 43 | 0, 0, 773 |
| | Late or refused | 1.9%, 2.0%, 2.5% | 1.4%, 1.6%, 3.7% |
| | The worst leak | 36, 26, 30 | 26, 25, 31 |

**All 18 runs of the three failures are void, and none met its targets.** The lab voids a run whose own load falls behind or short. So these figures compare the builds, and show no promise of waits to hold.
The machine waited for its host for 24, 31 and 57 s of processor time in the old build's turns, and for 43, 7 and 169 s in the new one's. The slow turns of `refill-storm` and `fan-out` are mostly those.

`deep-tree` refused no read [on another machine](runs-on-idle-cores.md#the-three-failures), where its generator ran 0.3 s late. Here it ran 1.4 to 2.4 s late, and the lab gives a read up after 2 s. That is the likely cause, but it was not traced.
bea7a832 also held a change to stuck replies that [was undone](bugs/revoked-stuck-reader-is-cut-off.md).
