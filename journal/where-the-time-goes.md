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

# Before the third run

## The two refusals

The set-up was played here with all 30,000 devices and a million capabilities, on 30 namespaces whose grantors had cards of few packets. Other work kept the machine's load near 90. Each row is one run, with the lab's retries. All but the third had the mend for "too old", and none the other.

| Packets a second; cores of a grantor | Capabilities made after, s | Refusals |
|---|---|---|
| 25,000; 8 | 69 | One "overloaded" |
| 11,000; 8 | 80 | None |
| 15,000; 1 | 53 | None |
| 8,000; 1 | Never | See below |

**"Overloaded" was a command that only waited its turn.** Its link had two working paths. Devices take turns at a follower, and one device's connections take turns within that. The lab sends all invitations as one device, beside 180 that delegate, so some machines took 8 s to join their devices and others 66. A link gave a command 6 s, and more only while its *own* earlier commands were answered. 4,000 links with one command each, on disks of 500 ms, show it on a paused clock. That rule is as old as 0.7, which was not played beside it.

| Option | Verdict |
|---|---|
| Wait two minutes at any grantor that claims a majority | Not built. Hung disks claim one for a while |
| **From the third second, ask the grantor for its position each second, and wait while that rises** | Chosen. It needs no new message |
| The same, from the first second | It added calls for each slow commit, which a test forbids |
| The same, and any new path earns 3 s | Wrong. Beside hung disks a test of 0.6 s took two minutes, probably as new paths kept its command alive. Only the first path now earns time |

A command is still refused if the log stands still from its third second to its sixth, if it reaches no grantor, or after two minutes. Questions get no further time.

**"Too old" was an idle link's floor**, as guessed. The ledger remembers 32 MiB of results, which the set-up passes. If the device has had a result forgotten since its link last heard a position, a command that is sent once starts over, and one that is sent twice cannot. The third run above did not show it. A test makes it with 135,000 commands and a grantor that is out of reach.
A link that has heard no position for 15 s now gets one before it sends a command. That costs it one round trip. A new process has its home's position, and pays nothing. We looked for a way to raise the floor afterwards, and found none: an unanswered copy may have been applied at any earlier position. So the refusal remains for a command that is sent twice while the ledger forgets a result that is under 15 s older.

The lab's retries stay, since an election can still fail a command and a fleet is dear. It now prints each kind of refusal that it outlasted, so they hide nothing.

## A collapse on a very slow card

With 8,000 packets a second the joins ended, a stall caused an election, and the group had no majority for the 80 s that were left. Dials got no socket. The card's queue holds 2 s each way there, a dial is given up after 3, and each of 2,000 peers opens a further socket every 160 ms. We take that for the cause, but did not count the packets. The machines' cards pass twenty times as many. It is not mended.

## The run with failures

Why it had not ended after 260 s is unknown. Here its set-up took 86 to 100 s, and the rest 80. Two dangers were found by reading. To cut off 36 servers, the lab passed every server's link and all 30,000 joins through one thread in front of each grantor; those servers now run inside the lab. And all 424 machines had 200 ms to learn who leads, before each struck its own idea of the leader; they now have 2.3 s.

With the whole set-up and 1% of the load, on 32 namespaces, it passed every check, with 0.11 and 0.12% late in the two worst phases.

## What a new job sends the grantors

These are the frames of the first three seconds, with 200 busy jobs and 500 light readers on 40 cold mirrors. It is one run on an overloaded machine, so only the counts mean anything.

| Frames | Count |
|---|---|
| Pings, nearly all of them laptops' heartbeats and the lab's own gauge | 2,030 |
| Checks | 2,109 |
| Batches of refills | 1,098 |
| Mirrors' questions for routes | 817 |
| Readers' first questions, each on a new connection | 711 |

Readers repeated next to nothing, and sent 11 pings in eight seconds. So the mirrors' questions are an eighth of the frames, and less of the packets, since each reader also shakes hands. Only routes that the holder hands on would remove them. A mirror must not dial where a reader tells it to, so a grantor would have to sign those, and each job would upload 8 KB to each mirror. **That was not built, and a job still asks as many questions.** It would spare the followers' processors more than their cards.

# The third run

The questions are the second run's three, and a fourth: do the mended commands get through the set-up? One machine has played that set-up, but only 1% of the load. The fleet is the same 424 machines, since smaller ones do not carry the target and larger ones fill their tunnels. The build is "Record the second designs for a node's reads, and the mount's bounds".
