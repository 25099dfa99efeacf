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

`put` was not timed, as the machine lacked the rsync that its script compares with.
