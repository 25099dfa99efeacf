# Scale before on-demand mirrors

**Replaced.** The current figures are in [docs/scale.md](../docs/scale.md).

This was the scale page of release 727ece5. Its scenarios were kinder than [the brief's load](the-briefs-load.md): a job read 8 shots of each set, and each shot had many copies.
Two columns are of dispensers, which are not in the product. The scenario files, and the plots under `docs/scale/`, are at `727ece5`.

**One group carries the target's rate of reads, but the whole target has not been shown.** On 222 machines it served 1.1 M reads of 1 KiB a second, and 1.6 M in a surge, and missed none
after its first five seconds. With typical reads it has run at a quarter of that rate, where the busiest servers' links were full. No run delivered a wrong byte, overspent a count, or served a leaf more than
four reads after a revocation.

## Results

The machines are virtual, on AMD EPYC, and up to twice as fast as each other. Their network is a tunnel that runs on their own cores, with a round trip of 2 ms.
Each column is one run of the scenarios below. Waits are in ms, for reads up to 64 KiB.

| | `small-reads` | `cooperative` | `cooperative` | `failures` |
|---|---|---|---|---|
| Machines | 222 | 232 | 240 | 240 |
| Refills through | Mergers | Mergers | 8 [dispensers](dispensers.md) | 8 dispensers |
| Devices; live capabilities | 2,100; 2,200 | 28,000; 1 M | 28,000; 1 M | 28,000; 100,000 |
| Reads a second; in the surge | 1.10 M; 1.61 M | 280,000; 407,000 | 280,000; 407,000 | 293,000; 422,000 |
| Entitled reads missed | 0 ¹ | **0.028%** | **0.008%** | **0.9%** |
| Wait p50, p99, p99.9 | 12, 86, 197 | 13, 96, 819 | 6.8, 100, 508 | 8.5, 1,966, missed |
| p99 of each second before the surge ² | 33 to 66 | 33 to 57 | 33 to 82 | 33 to 66 before the faults |
| The plain server's p50, p99, p99.9 ³ | | | 3.8, 34, 90 | |
| Times plain, at p99 and p99.9. Targets: 1.5 and 2 | | | **3.0, 5.6** | |
| Refills a second; their p99 | 191,000; 38 | 51,000; 46 | 49,000; 44 | 60,000; **1,475** |
| Reads a second for each busy serving core | 33,600 | 11,600 ⁴ | 9,800 | 9,600 |
| The grantors' busy cores, in all | 2.8 | 2.3 | 2.6 | 1.4 |
| Median machine's CPU, from outside | Not read | Not read | Not read | 80%, partly in the surge |
| The generator's lateness at p99 ⁵ | 15 | 5.4 | 6.0 | 14 |

¹ The first four seconds are a warm-up, which missed 39,233 of 3.8 M. ² For reads of all sizes, and up to a quarter too high. ³ For the first 15 s, so without the surge, which our figures include.
The plain server's readers never change mirror. ⁴ On 53 machines it was 12,900. ⁵ The lab calls a missed target void when its machines were this busy. That lateness counts in the waits above.

In `failures`, every check of safety passes. The storm of 85,000 refills a second had a p99 of 20 to 41 in each second, against 20. Nearly all misses came after the pause of all grantors, in the surge.
That backlog was still there 9 s later, against a target of 2. With a million capabilities its set-up failed twice, as a crowd of joining devices deposed leader after leader.
The rule for that [has since changed](crowd-at-the-door.md), but has not run on these machines.

[The journal](ladder.md) has each bottleneck in the order that it appeared.

## Sizing

These are estimates from the runs above.

| Part | What limits it | Rule |
|---|---|---|
| A server of 2 cores | Its network. The busiest gets several times the mean | About 2,300 typical reads a second. A surge of half as much again leaves no room to clear a backlog |
| A leaf | 64 reads for each return of its units | At 800 reads a second, refills must stay well under 40 ms |
| A group | The leader's machine: its packets, and then its ledger | 1.6 M reads a second from 118 servers, with 8 cores for each grantor. That has not been shown with 470. A cold start at 1.1 M took five seconds to settle |

## The ladder

Two scenarios in `scenarios/machines/` hold the whole target, and play on the same machines.

| Scenario | Load | Judged by |
|---|---|---|
| `cooperative.toml` | 1.1 M typical reads a second from a cold start, and a surge to 1.6 M, while jobs are delegated and revoked | Every check. For reads up to 64 KiB, p99 within 1.5 times a plain server's and p99.9 within 2 |
| `failures.toml` | The same, with a storm of refills, a six-level tree that runs out, and 10,000 capabilities revoked with 30% of servers away. In the surge the leader loses power, and then all grantors pause | Every check, with no settling time |

`small-reads.toml` has all 2,000 agents, with reads of 1 KiB, on 222 machines. Play it without `--scale`.

`--scale` sets the number of servers and render agents. Every step has 27,529 laptops and about a million live capabilities.
A grantor's machine has 8 cores. Any other has 2.

| `--scale` | Reads a second | Machines | Cores | Servers' machines | Farm machines | Seconds of `cooperative.toml` |
|---|---|---|---|---|---|---|
| 0.05 | 55,000 | 58; 59 for `failures.toml` | 134; 136 | 24; 25 | 20 | 44 |
| 0.25 | 275,000 | 232 | 482 | 118 | 100 | 46 |
| 1 | 1,100,000 | 884 | 1,786 | 470 | 400 | 184 |

`failures.toml` lasts 66 s at every scale.

## Commands

On each machine, as [the lab](../testing/docs/lab.md#many-machines) describes:

```sh
STORY="scenarios/machines/cooperative.toml --size full --scale 0.25"
countdown-lab run $STORY --hosts $HOSTS --index $N --start $START \
  --scratch /data --out out --control --control-for 20
```

Set `START` a minute ahead. Set-up took 30 s with the million idle capabilities, which come in teams of 40 with one scope. With a scope for each (`alike = 1`) it took 87 s.

Then, with every machine's summary:

```sh
countdown-lab merge $STORY */summary-*.bin --out report
scripts/plot-scale.py report/report.json report
```

For `failures.toml`, leave out the control run, and add `--faults scenarios/machines/failures.faults.toml` to `STORY`.
Apply that file's cut and power losses [from outside](../testing/docs/lab.md#faults-from-outside), and run with `--record`: a cut of many machines can take seconds to apply.
