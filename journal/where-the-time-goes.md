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

## It ran, and was worse than the first

`whole.toml` ran once, for 98 s, with 30,000 devices and a million capabilities. It was offered 1.1 M reads a second, and 1.6 M in the surge, of which about 1.4 M were served. 104.7 M ranges were compared, and all were right. Of 14,534 revoked leaves, the worst got 35 more reads. There was no election.
**The lab calls the timings void**: its generator ran 14 ms late at p99, and the plain server missed 3.7% of its reads. Starved machines made 27% of the reads.

| Question | Answer |
|---|---|
| Is the cold start still 15 s? | It begins sooner and ends no sooner. Routes took 15 ms, not 1.5 s, and the third second was served at 92% of the offered rate. But 47% of the reads from 3 to 15 s were late, and no second of the run had under 7% |
| Do 8,500 jobs get a first read in 50 ms? | No. After the first 15 s it took 156 ms at the median, and over 2 s at p99 |
| Do the promises hold through the three failures? | Still unknown. [That run was lost](#the-run-with-failures-was-lost-again) |
| Do the commands get through the set-up? | Yes, in both runs. The lab printed no refusal that it had outlasted |

| Phase | Typical read: ours; limit | p99: ours; limit | Late: ours; limit | The same without starved readers | Readers' machines done after the phase's end, in s: half; 90%; last |
|---|---|---|---|---|---|
| Third second, cold | 229; about 70 | Over 2,000 | 53%; 0 | 51% | 10.2; 12.9; 31.9 |
| 3 to 15 s | 129; about 7 | Over 2,000 | 47%; about 4% | 44% | 8.6; 16.5; 25.5 |
| Calm | 7.2; 5.0 | Over 2,000 for both | 10.6; 4.0% | p50 6.3; 4.4. p99 over 2,000; 57. Late 6.1; 0.3% | 0.5; 14.6; 36.4 |
| Surge | 31; 10.8 | Over 2,000 for both | 27; 12% | p50 23; 8.4. p99 over 2,000 for both. Late 22; 4.9% | 14.2; 25.8; 29.0 |
| 8,500 jobs | 84; about 5 | Over 2,000 | 44%; about 4% | 40% | 5.4; 6.5; 9.1 |

The limits are counted as in the first run. The last row takes the calm one's.

**6.7 M of the 97 M reads after the cold start were not served.** The lab left 2.9 M unsent in the whole run, as their jobs were 2 s behind. Another 3.6 M were refused, and the examples that we saw say "revoked". We infer that their jobs ended with a backlog. 11,000 were refused as overloaded or for silent peers.

### Where a read's time went, in the third run

Means, in ms. The rest of the slowest reads is mostly the lab's generator.

| Phase | Reads | All | Routes | Dial | The client's queue | Other peers | Network | Units | Fetch | The rest |
|---|---|---|---|---|---|---|---|---|---|---|
| Third second | Typical | 165 | 0 | 0 | 50 | 0 | 44 | 53 | 17 | 2 |
| | Slowest 1% | 14,247 | 1 | 31 | 13,670 | 33 | 111 | 285 | 4 | 112 |
| Calm | Typical | 6.9 | 0 | 0 | 0.3 | 0 | 5.8 | 0.1 | 0 | 0.7 |
| | Slowest 1% | 14,363 | 0 | 469 | 12,354 | 117 | 63 | 504 | 1 | 854 |
| Surge | Typical | 24 | 0 | 0 | 1.4 | 0 | 16 | 5.3 | 0.2 | 2 |
| | Slowest 1% | 19,805 | 1 | 144 | 17,508 | 573 | 30 | 772 | 3 | 777 |
| 8,500 jobs | Typical | 39 | 0 | 0 | 6 | 0 | 11 | 20 | 0.2 | 2 |
| | Slowest 1% | 14,893 | 2 | 124 | 13,617 | 51 | 20 | 202 | 1 | 877 |

### What the machines did, in the third run

| Phase | Role | Computing | Sending | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|
| Third second | Readers; servers; grantors | 16; 15; 17 | 32; 33; 26 | 0 | 9; 11; 5 | 43; 41; 52 |
| 3 to 15 s | | 15; 11; 22 | 30; 27; 23 | 0 | 10; 12; 15 | 45; 51; 39 |
| Calm | | 16; 12; 13 | 31; 29; 20 | 0; 0; 1 | 9; 8; 25 | 45; 51; 41 |
| Surge | | 20; 13; 13 | 35; 32; 19 | 0; 0; 1 | 9; 9; 25 | 36; 46; 42 |
| 8,500 jobs | | 16; 10; 16 | 30; 26; 23 | 0 | 8; 9; 20 | 48; 55; 41 |
| Plain | Readers; servers | 12; 9 | 35; 33 | 0 | 11; 12 | 42; 46 |

Readers and servers lost about half as much to their hosts as in the first run. The grantors' mean hides this:

| Per cent stolen | 0 to 3 s | 3 to 15 | 15 to 60 | Calm | Surge | 8,500 jobs | Packets a second: calm; 8,500 jobs |
|---|---|---|---|---|---|---|---|
| A follower | 2 | 5 | 3 | 4 | 3 | 0 | 92,000; 120,000 to 150,000 |
| The leader | 15 | 22 | 24 | 14 | 15 | 10 | 109,000; about 110,000 |
| The other follower | 2 | 17 | 46 | 58 | 57 | 48 | 58,000; about 80,000 |

### Why the last were last, in the third run

- **Readers on starved machines** were again the last three when calm, with 44 to 65% stolen. But they no longer explain the tail: the 120 readers' machines with under 5% stolen were 5.4% late.
- **The busiest servers.** The worst three had 17% of the slowest reads when calm, with 3 to 4 times the mean work and at most 5% stolen. In the first run the worst had 1.3%.
- **Streams.** Transcoders were late 17% of the time when calm, and renderers 10%.

## What is the hosts', and what is ours

**The hosts': two of the three grantors were starved.** Late reads had fallen to 24% by the fifth second. They rose to 67% when the leader's stolen time reached 38%, at 7 s. They had fallen to 12% again at 25 s, and rose to 55% when the leader and a follower lost 40 and 50% together. The plain server needs no grantor, so its figures do not have this.

**Ours: the load was spread badly from the first second.** By hash, the busiest of 400 servers would get 1.7 to 2.4 times the mean, and none would be idle.

| Seconds | Servers under a tenth of the mean reads | Over twice the mean | Their share of the reads |
|---|---|---|---|
| 1 to 7 | 114 | 66 | 53% |
| 15 to 26 | 17 | 51 | 41% |
| Calm | 2 | 25, up to 6.1 times | 19% |

It did not follow the machines: two servers on one machine were unrelated (a rank correlation of 0.0 to 0.1), and so nearly were load and stolen time. The favourites changed, and the busiest when calm had been nearly idle for the first 25 s.
No distance was recorded, so **the cause is inferred**, from the code and the trials below. A new job knows its [distance](sites.md) from one handshake, and a round trip to the leader took 7.5 ms at the median and 18 at p90. Two rules then go wrong:

1. Routes named the mirrors whose own readings were within 3 ms of the best match. For a slow handshake, those are the few that read highest.
2. A job that seemed 20 ms from all its mirrors dialed one, found it near, and took the rest for another site's. It kept to one depot. On the machines, moves between peers were 7 for each 100 reads at first, and 25 later. So we take the 24 when calm for three depots in use, and no fault.

**Ours, less surely: pulses tie a peer to a starved grantor.** 20% of calm reads waited for units. A wait that a check ended took 46 ms at the median, which is not a check's round trip. By server's machine, that median was 28 ms at the best tenth and 84 at the worst, and it hardly followed the machine's own load or stolen time. Which peers pulsed, and at which grantor, was not recorded.

**Not traced:** with 500 new jobs a second, late reads doubled while the hosts took no more. Revocations then took 340 to 680 ms at the median, against 35 to 62 between 40 and 72 s. The one healthy follower's packets came near what filled a tunnel in the first run. Nothing points to the pacing of readers, but nothing recorded it either.

## The trials

The commit "Try remedies for noisy distances and a starved grantor, behind a variable" has them, and `scripts/trial-noise`. Both models run on paused clocks. Each cell has three seeds.

### Noisy distances: mended

The simulated farm had 130 cold mirrors and 120 jobs. Packets took as long as ever, and only the readings were noisy: 1 ms plus a mean of 1.5 from a mirror to a grantor, 3 plus 6 from a job, and 2 plus 3 to a mirror. Those are guesses. Cells are the per cent late.

| Design | 300 µs a packet: first 2 s | From 3 to 5 s | 450 µs: first 2 s | From 3 to 5 s |
|---|---|---|---|---|
| No noise | 2.4; 2.7; 2.2 | 0.02; 0.2; 0.05 | 22; 22; 24 | 0.4; 0.07; 0.3 |
| Noise, with the run's rules | 22; 24; 22 | 1.4; 2.3; 3.5 | 50; 44; 48 | 35; 20; 28 |
| A dial that disproves the routes' bound excuses the other peers | 24; 20; 21 | 1.5; 1.2; 1.8 | 49; 46; 48 | 35; 18; 27 |
| The grantor stores any distance up to 8 ms as 0 | 2.6; 15; 9.7 | 0.09; **11**; 1.1 | 23; 35; 30 | 0.4; 10; 1.8 |
| Only the ranking takes those as 0 | 3.5; 9.9; 5.5 | 0.06; 0.1; 0.5 | 23; 27; 26 | 1.1; 2.4; 2.0 |
| **That, and the excuse** | 2.7; 5.1; 3.9 | 0.03; 0.07; 0.06 | 25; 25; 27 | 1.0; 1.3; 0.8 |

Storing 0 was our first choice, and one seed was five times worse for it. Probably a lone mirror that read 9 ms then looked like a site of its own. The bounds now stay true.
The farm's busiest mirror passed only 2.3 times the mean packets with noise, and none was idle. So it shows the harm, but not all of the machines' skew. **The mend has not run on the machines.**
A mirror that reads over 8 ms is still named to every job with a slow handshake, and noise at a far site still meets steps of 3 ms.

### Pulses: not mended

[The fleet](a-fleet-on-a-paused-clock.md) had 400 peers and cards of 50,000 packets. One follower then stopped for 30 ms in each 50, with half its card. The fleet's runs differ even with one seed, so rows with two series give both.

| Design | Calm: p99 | Surge: p99 | Surge: % late | On cards of 35,000 packets |
|---|---|---|---|---|
| As it is | 88; 150; 165, and 87; 223; 134 | 308; 413; 350, and 174; 297; 340 | 2.4; 3.8; 2.3, and 0.7; 2.3; 2.3 | The test passed 4 times of 6 |
| No pulses | 37; 41; 44 | 69; 50; 54 | 0; 0; 0 | It fails. [A failover was 26 to 31% late](one-packet-each-way.md#the-designs) |
| Checks leave the peer's own grantor whenever it owes one | 70; 62; 56 | 57; 84; 68 | 0.1; 0.09; 0.09 | It fails |
| After 20 ms | 60; 50; 62, and 63; 58; 77 | 63; 106; 66, and 62; 66; 83 | 0.07; 0.1; 0.05, and 0.1; 0.05; 0.1 | It fails, with 5,000 packets more for 2,000 fewer checks |
| After 50 ms | 60; 96; 89 | 220; 207; 96 | 1.2; 1.1; 0.06 | It passed 3 times of 3 |

So beside a starved follower, pulses make the surge's p99 about three to eight times longer. A peer stays until its grantor is silent, and its patience grows with that grantor's slowness.
Each cure that works well gives back what pulses save on weak cards, and the last gains too little to be sure of. A peer should move for good to a grantor that answers sooner. That was not built.

## The run with failures was lost again

`whole-failures.toml` followed on the same fleet, and the lab called it off in its set-up. One server's machine had not made its first copies after 200 s, and its neighbour needed 163. In the run before, their hosts had taken 50 and 66% of their time.
We had been warned: that run's slowest copy took 192 s, against 24 for half of the machines. We should have raised the limit, or replaced those machines. Why a starved machine copied at only 15 MB/s while half idle was not traced.

This fleet cost 523 core-hours. That made 1,170 of the 1,200 that we had, so nothing could be repeated.

## What stands in the way

- No failure has been played at this size, and the mend for distances has not been.
- One starved grantor slows the peers that pulse there.
- 500 new jobs a second double the late reads, for a cause that is not known.
- A job that has fallen behind stays behind. The client's queue is 86% of the slowest calm reads.
- The lab records no distances, and not which grantor a peer uses. Either would have replaced an inference above.
- These hosts cannot judge a p99. A fair run needs grantors' machines that are not starved.
