# Where the time goes, at full size

## The questions, written before the runs

1. Which size of machine carries most for each core? No more than 500 machines could be had before, and the target takes 843 of 2 cores. It would take 423 of 4, or 213 of 8, if a larger machine's tunnel carries as much more. Two fleets at 8% of the target answer that, side by side.
2. At the whole target, where does a read's time go, and how far is it from what these machines allow? One machine cannot say: it has no network, and 2% of the cores. The answer decides what is made quicker next.

Each figure below is one run of `scenarios/machines/cooperative.toml`. The build is 94fd577d with the lab's stamps, so it has none of this release's speed work, and it has no link-time optimization. Waits are in ms, for reads up to 64 KiB. *Late* is 200 ms or refused. *Plain* is a range server on the same machines that has every file and counts nothing.

## Which size of machine

| At 8% of the target | Servers to a machine | The tunnel's thread on a server's machine | Plain, late when calm; in the surge | Countdown |
|---|---|---|---|---|
| 8 cores | 4 | 85 to 99% of a core | 25; 59% | 6; 27% |
| 4 cores | 2 | 25 to 60% | 0; 0.6% | 0.3; 4.9% |

A machine's tunnel is one thread, and is full near 370 MB/s. So machines of 8 cores cannot carry their share, and those of 4 can. We had hoped for 8, as 213 machines start sooner. The two fleets cost 22 core-hours.

## The table

**The whole target ran:** 30,000 devices, a million capabilities, and 1.16 M reads a second over 80 s, with 1.6 M in the surge. It took 423 machines: 3 grantors of 8 cores, and 420 of 4 with twice the scenario's `per_machine`. That cost 265 core-hours, of which the start took 129.

88.8 M ranges were compared, and all were right. Of 3,722 revoked leaves, the worst got 4 more reads. **The lab calls the timings void**, as its generator ran 16 ms late at p99 and the plain server missed reads too. Over half of the machines were starved: their hosts took over 15% of their time, and up to 63%.

| Phase | Typical read: ours; limit | p99: ours; limit | Late: ours; limit | The same without starved readers | Readers' machines done after the phase's end, in s: half; 90%; last |
|---|---|---|---|---|---|
| Third second, cold | Over 2,000; about 70 | Over 2,000 | 89%; 0 | 88% | 11.6; 15.1; 21.7 |
| 5 to 15 s | 258; about 7 | Over 2,000 | 56%; about 2% | 52% | 1.9; 6.1; 30.7 |
| Calm, 1.1 M a second | 5.8; 5.0 | 655; 344 | 2.9; 1.7% | p50 4.4; 3.7. p99 51; 31. Late 0.17; 0.02% | 0.02; 0.25; 15.1 |
| Surge, 1.6 M a second | 10.2; 7.6 | Over 2,000 for both | 9.0; 6.2% | p50 6.9; 5.0. p99 209; 72. Late 1.1; 0.4% | 0.07; 1.8; 7.7 |

**How the limit was counted.** When calm and in the surge it is the plain server, measured on the same machines and schedule a minute later. That makes one round trip and nothing else. The least round trip here is 2 ms. The servers send 36 GB/s when calm, and their tunnels would be full at 74.
The cold rows are arithmetic. A first read needs about ten round trips of 7 ms: a grantor's dial, routes, a peer's dial, units, and the peer's own fetch. The fetches are 10 MB/s for each server, a ninth of what it sends, so nothing else should be slow after the first second.

### Where a read's time went

Means, in ms. `network` is the wire, both kernels, and both processes' waits for a processor.

| Phase | Reads | All | Routes | Dial | The client's queue | Other peers | Network | Units | Fetch | The rest |
|---|---|---|---|---|---|---|---|---|---|---|
| Third second | Typical | 4,100 | 1,540 | 166 | 1,131 | 974 | 20 | 104 | 93 | 73 |
| | Slowest 1% | 16,265 | 1,982 | 1,120 | 12,929 | 19 | 117 | 82 | 4 | 14 |
| 5 to 15 s | Typical | 212 | 0.3 | 0.3 | 49 | 0.2 | 30 | 122 | 7 | 4 |
| | Slowest 1% | 12,023 | 20 | 391 | 11,378 | 48 | 85 | 85 | 5 | 11 |
| Calm | Typical | 5.7 | 0 | 0 | 0.2 | 0 | 4.9 | 0 | 0 | 0.6 |
| | Slowest 1% | 1,286 | 3 | 3 | 909 | 3 | 294 | 47 | 0.5 | 27 |
| Surge | Typical | 9.9 | 0 | 0 | 0.4 | 0 | 8.0 | 0.3 | 0 | 1.1 |
| | Slowest 1% | 4,037 | 3 | 4 | 3,747 | 6 | 197 | 59 | 0.2 | 21 |

### What the machines did

Per cent of their time, from the kernel's counters. These are means over all machines of a role: the load is open, so all run for the whole phase. *Sending* is system calls and interrupts, which are nearly all the network's.

| Phase | Role | Computing | Sending | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|
| Third second | Readers; servers; grantors | 9; 8; 29 | 18; 21; 26 | 0 | 16; 14; 17 | 56; 56; 27 |
| 5 to 15 s | | 18; 15; 27 | 30; 31; 23 | 0 | 17; 16; 19 | 35; 37; 30 |
| Calm | | 15; 12; 19 | 28; 28; 23 | 0; 0; 1 | 16; 15; 18 | 41; 44; 39 |
| Surge | | 19; 15; 15 | 35; 33; 24 | 0; 0; 1 | 14; 15; 20 | 32; 37; 41 |
| Plain, from 58 to 78 s | Readers; servers | 11; 8 | 31; 27 | 0 | 16; 16 | 41; 50 |

Idle time is waiting: for the grantors in the first 15 s, and for the next read after that. A peer used 131 µs for each calm read, of which 61 in the kernel.

### Why the last were last

- **Readers on starved machines.** The last three when calm had 53 to 59% of their time stolen, and in the surge 49 to 63%. They had 0.9 to 1.1 times the mean work. The plain server's readers suffered there too, but less.
- **Not single servers.** The worst had 1.3% of the slowest reads when calm, and already got a third of the mean work.
- **Streams.** Transcoders were late 9% of the time when calm and 22% in the surge, against 2 and 8% for renderers.

## What that says

| Finding | Evidence | Kind of cure |
|---|---|---|
| **The cold start is the largest gap:** 15 s, against under one | Readers and servers were more than half idle, waiting for the grantors. Routes took 1.5 s. Then 94% of reads waited for units, with 4.6 logged refills for each 100 reads against 1.3. The leader's machine passed 150,000 to 200,000 packets a second, and its tunnel touched 100% | Coordination: fewer messages to the grantors for each new job, and a backlog that does not spread a leaf over more peers |
| **The tail is the client's own queue** | It is 71% of the slowest 1% when calm, and 93% in the surge. Units are 4 and 1.5%. At 8% of the size, with every machine under 60% busy, the surge's p99 was 14 times plain | Bounds on open reads that do not mistake a stall for a queue |
| Counting is the second cause | 5.6% of calm reads waited for units. A check took 23 at the median, where a round trip to the leader took 7 | Fewer packets at the grantors |
| The typical read is near its limit | 1.15 times plain when calm, and 1.36 in the surge | None needed first |
| Set-up is not the problem | 30,000 devices joined in 13 s (90%) and 51 s (the last machine). A million capabilities were made by 58 s. First copies took 25, 36 and 56 s, and the last had 2.3 times the work | |

These machines cannot judge the target of 1.2 times plain at p99 with all readers counted, since the plain server fails on them too.

# The second run

## The questions, written before it

1. Credit at birth, pacing, quicker routes and pulses have landed since. Is the cold start still 15 s, and what holds it now? One machine shows the grantors' packets, but not what 421 machines make of them.
2. Do 8,500 jobs, of which 500 start each second, get a first read in 50 ms?
3. Do the promises hold at the whole size through the brief's three failures? That has never run.

## It never reached its load

None of the three has an answer. `whole.toml` was tried twice on 424 machines, and both times the set-up failed within a minute, while the 30,000 devices were joining. The first machine could not make the scenario's capabilities. Once it was told that its request was "too old to be told from a repeat", and once that "the grantors are overloaded". The same set-up had passed at 94fd577d. `whole-failures.toml` was tried once, and had not ended when its 260 s ran out. It left no log.

That cost 360 core-hours, and a third of them were thrown away by our own mistakes:

- We queued the second scenario behind the first without looking at the first's result. It burned 125 core-hours.
- We then guessed the cause from the last 60 characters of the error, and blamed a wrapper that we had put around the grantors. The real message was one line higher. The repeat without the wrapper failed alike.
- The scenarios had been played at 1.2% on one machine, which has no crowd of joins. The set-up at full size had not been played since the first run, though it fits on one machine.
