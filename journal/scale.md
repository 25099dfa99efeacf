# Climbing to the whole cooperative

**Partly replaced.** The grantors' bottlenecks are those of a refill path that went with [amounts in the log](amounts-in-the-log.md).

The bottlenecks, in the order in which they appeared. Figures and machines are in [Scale before advances](scale-before-advances.md).
Every figure is from one run. The reports behind sections 3 to 8 are under `docs/scale/` at `582f176`.

## 1. Drawing the plan (before any machine)

Every machine counts all 240 million reads to set the budgets: 6.5 s of one core, twice, and again when it returns from
a power cut. The count now runs on all cores.

## 2. Clones look alike (18 and 60 machines)

All 60 machines had the same `/etc/machine-id` and the same address on their network card, and none that I looked at had
a firmware id. Only the host name told them apart, which `machine_id` does include. I compared its inputs; I did not run
one device key on two clones. Mixing in IP addresses would leave a laptop's units in the window whenever it crashed and
came back on another network, so the limit is stated in the promises instead.

## 3. A machine's bytes, not its cores (50 machines)

I hoped to reach full load on 250 machines of 8 cores. The same 55,000 reads a second, on the same 80 cores:

| Servers and readers | Ours, p99 | Plain range server |
|---|---|---|
| 20 + 20 machines of 2 cores | 33 ms | 17 ms |
| 5 + 5 of 8 cores | 7% missed | 5% missed |

A big server was 73% idle. The tunnel was the limit, so every later run used 2 cores.

## 4. A crowd keeps the grantors apart (50 and 200 machines): fixed in 14

All grantors restart as 30,000 devices dial in. On 50 machines, 78,925 of 195,283 reads were missed. I took it for
handshakes starving refills, but with handshakes taking turns, on 200 machines, 83,316 were. The grantors' logs showed
that the last of them saw a leader 8 s after the restart. A grantor that is recovering turns devices away only after a
whole handshake, each device tries all three about once a second, and the members use the same port. Not built: a
port for members alone, and one attempt at a time for a device with no link.

## 5. Hashing spreads leaves, not bytes (200 machines)

Readers rank mirrors by a hash of the capability. Among the servers sampled, one sent 22 MB/s and another 311. In the
surge the busy ones fell seconds behind, and nobody left them: they answered pings, and a reader's patience grew with
the queue.

| Same schedule, 595 agents | p99 | p99.9 | Missed | Refill p99 |
|---|---|---|---|---|
| By hash alone (`f679e5a`) | 1,081 ms | missed | 102,639 | 901 ms |
| Leaving a peer with a queue (`3cf4cb4`) | 36 ms | 92 ms | 0 | 25 ms |

The second build also had other changes, among them wider spacing of batches. The rule: a ping that queued 25 ms more
than twice another peer's makes one reader in three prefer a mirror for 10 to 30 s. Comparing with another peer keeps a
reader on a slow link from moving for nothing. The odds and the scatter keep readers from moving as a herd.

## 6. Readers roam, and the ledger drowns (639 machines): fixed in 10 and 12

I expected the grantors' packets to be the limit, and had rehearsed that: 300 peers, 180,000 refills a second, p99 near
60 ms. The first full run served **23,000 of 1,100,000 reads a second, for all 200 s**, and I learned of it only at the
end, because I had watched the grantors' CPU, which looked calm at a quarter of 8 cores.

- There were only 3,600 batches a second, so it was not packets. In the next run, which collapsed alike, the consensus
  threads were 75 to 97% busy.
- The likely trigger is the tunnel's slow first packets: the plain range server's p99 was 1.4 s after the same start.
- A read held for 100 ms moves to a mirror, and its peer is shunned. With two or three mirrors that soon stops. With 32
  for each hot shot it never does. From the code, not from a profile: each mirror tried is a parked line that asks
  again every 250 ms, and waking a leaf's lines is quadratic in their number.

The three failures collapsed the same way. That run also failed `not_stranded`, for 1,500 counts; the check takes a
leaf that ends the run refused for a held window as dry, and I did not look at the ledger afterwards.

A read now considers only three answering mirrors. On the same schedule one machine of readers then received 13 to
29 MB/s of the 120 that it wanted, where typical ones had received 3. **Better, and still collapsed**; I stopped it.

## 7. A herd every 60 s (639 machines)

To see whether the steady state held, I added a ramp of 19 s. That is an easier scenario, and the cold one still fails.
It held 1.1 M and then 1.6 M reads a second, until second 120:

| Second | 119 | 120 | 121 | 122 | 125 |
|---|---|---|---|---|---|
| Served, thousands | 1,595 | 1,260 | 706 | 315 | 172 |
| Refill p99, ms | 98 | 393 | 786 | 1,311 | 3,670 |

No event was due, and there was no election. But routes were refreshed exactly 60 s after they were fetched, and all
agents had started within one second. Seconds 60 and 61 show it too: refill p99 of 131 and 164 ms, where 66 was usual.
Refreshes now come after 30 to 60 s. The cause is inferred from that timing alone.

The leader's power was cut at 146 s, later than I meant, in the collapse. The election took 3 s.

## 8. The same 200 machines' run again, and worse

| Same schedule | Read p50 | p99 | Refill p50 | Refills a second | Peers' cores | Plain server's p50 |
|---|---|---|---|---|---|---|
| `2f3c8be` with the rule of section 5 | 3.5 ms | 36 ms | 8 ms | 47,400 | 20 | 2.1 ms |
| `df846bd`, other machines | 23 ms | 115 ms | 23 ms | 54,500 | 28 | 4.0 ms |

The machines were slower, but twice does not explain six times. The median read now waited as long as a refill, as it
did on 639 machines. Either the window stops covering these readers once refills take 20 ms, or a change between the
two commits made it so. None of them touched the window policy, and `6ac6ea2` changed how refills are timed, so those
columns are not quite alike. Running both builds on one set of machines would tell.

## What I then meant to do

Scattering removes one trigger, not the feedback. At 1.6 M the median refill took about 40 ms and a leaf's fastest
reader needs 55, so almost any stall starts it. In order:

1. Reproduce it cheaply: many mirrors, slow refills and a two-second pause of the grantors, in the simulation.
2. Stop moving reads when every peer is slow, and let a peer refuse at once what its line cannot serve in time.
3. Make waking a leaf's parked lines linear, and ask again less often the longer a line is parked.
4. Fewer refills: 7 reads for each, of a window of 64.

Two bugs of the lab's own also showed: its ports began among the machines' own services, and the control run took a
stopped peer's port too soon, which cost the first full run 8 of its 639 summaries.

## 9. The tail was the commit (51 machines)

A second run on 639 machines was beyond the budget, so the question became how to load the grantors fully on fewer. Bytes were the only reason for so
many machines, and the grantors never see bytes. With reads of 1 KiB, 51 machines carry 266,000 a second and 200 carry all of it (`group-200.toml`).
That does not test the servers' networks, and I should have thought of it before the large run.

It also removed the network's share from the tail: a plain server's p99 was 2.2 ms and ours 10.8. [Units now follow their reader](units-follow-the-reader.md),
which halves the refills as well.

## 10. A backlog splits the window (51 machines)

The collapse was not mainly the readers' roaming, as I had believed. After any stall, grants shrank to one or two reads each: see [backlogs](backlogs.md).
And a flood of route queries alone [was enough to start one](queries.md).

## 11. Short reads behind long ones (51 machines)

With the grantors out of the tail, [the 1% of whole MiBs were in it](short-behind-long.md). After 9 to 11, both builds ran on the same 200 machines:

| `cooperative-200` | p50 | p99 | p99.9 | First read, p99 | Refills a second | Peers' cores |
|---|---|---|---|---|---|---|
| `582f176` | 2.5 | 18.9 | 46 | 35 | 40,300 | 14.7 |
| `5e930fb` | 2.1 | 12.8 | 37 | 20 | 21,100 | 14.0 |

So the slow run of section 8 was its machines, and no regression. But slow machines alone could make the old build's median read wait for a refill: at
the full load it was 7 ms, and is now 1.5.

## 12. The wake-up (200 machines, full load)

The cure for 10 made waking parked lines quadratic, and a pause of 1 s took 12 s to clear. With `5e930fb` it takes 3, and 7 reads are missed, where 6.3 M were.

## 13. A grantor that came back stayed idle (200 machines, full load)

After the leader's power cut, its peers moved to the other two and never left: the median refill stayed at 16 ms, where it had been 12. Busy peers now move on after
every few thousand batches (`aff587f`). **That has not been seen to work at full load**, as the last run of `group-200` had no fault; a test shows it in a small group.
It may have a price. That run's median refill was 14 ms and its reads' p99 about 25 outside the surge, where other machines had given 12 and 20 before.

## 14. The crowd again (50 machines)

With [members ranked ahead of devices](crowd-at-the-door.md), `morning` misses no read, where it missed 78,925. The first reads still wait up to 4.5 s.

## 15. The grantors' packets (200 machines, full load): eased in 16

At 1.1 M reads a second, the median refill takes 14 ms, against 3 at light load, though a grantor uses one core of its eight. Each passes about 30,000 packets a second, and
its tunnel is about 70% busy. A fast reader then gets too little from its window, and the reads' p99 follows the refills'.

| Peers space their batches by | Reads' p99 at 1.1 to 1.6 M, ms |
|---|---|
| **Twice the queueing that they see, up to 16 ms** | 25.6 |
| Half of it, up to 4 ms | 38.9 |
| Nothing | 49.2 |

So fewer, larger batches help, and the setting was already the best of those. I thought that all that was left was to take the peers' packets off the voters, with replicas that do
not vote and only merge batches. That was not built. A real network card passes far more than this tunnel, and I could not measure one.

The 143 reads that `failures-200` missed all came after a machine's power cut, from readers that the scenario pins to one peer for one request. A silent crash in
namespaces shows the same: pinned readers missed 246 of 13,587, at a rate that fell from 160 a second to none over ten seconds, and ordinary readers none of 450,992. That fits
first uses of dead connections. `read_from` promises exactly one request, so it stays.

## 16. The packets were the pacer's (one machine, then 18)

The best of three settings was also the last of them, which should have told me to look further. The pacer needed a queue in order to back off, so it kept one standing.
[Letting answers clock the batches](pacing.md) halves them, with no new kind of node. It has not run on more than 18 machines.
