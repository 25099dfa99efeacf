# Pacing: let the answers clock the batches

**Replaced.** This pacer served peers that took turns among the grantors. See [advances](advances.md) and [the link to the leader](link-to-the-leader.md).

## The problem

At full load on 200 machines the median refill took 14 ms, against 3 at light load, and the reads' p99 was 37 ([scale.md](scale.md), section 15). The grantors'
machines were short of packets. I had concluded that it needed a new kind of node, to merge batches in front of them.

Another run of that size was out of reach, so I built a model: `scripts/many-hosts.py` plays a sixth of the fleet, and passes each grantor's packets through a queue
that charges a device's packet six times. The one free figure is the queue's rate. At 75,000 a second the old code's median refill is 13 ms, and its reads' p99 20.
The storm, which was not used for fitting, then gives a refill p99 of 23, where the machines gave 25 to 33.

A capture showed 2.5 packets for each batch, a fifth of them bare acknowledgments, which TCP sends when a second small message arrives before a reply. And the
queue ran nearly full. The pacer spaced batches by twice the delay above 3 ms, so it *needed* that delay. A refill crosses the grantors' cards at least six times, and
Raft's packets wait behind the peers'.

## Options

`group-sixth`, 204,000 reads a second, one run each on a shared 32-core virtual machine. The losers are in `7c4b726`, behind environment variables. Waits are in ms.

| Pacer | Batches a second | Refill p50, p99 | Read p99 |
|---|---|---|---|
| By measured delay (`fdcc58a`) | 13,200 | 13, 30 | 20.5 |
| A fixed gap of 5 ms | 8,400 | 7.6, 18 | 10.5 |
| A fixed gap of 7 ms | 6,400 | 7.0, 16 | 10.2 |
| One in flight | 7,700 | 6.8, 15 | 9.2 |
| One, and a second if a read waits | 8,300 | 6.5, 16 | 8.7 |
| **One, and lines top up from 4 units** | 6,800 | 6.8, 15 | 5.0 |
| The same, and a second if a read waits | 7,200 | 6.5, 14 | 6.5 |
| The second only while no queue stands, and the old spacing if one does | 7,300 | 6.3, 13 | 5.9 |
| That, with top-ups from 8 | 7,300 | 6.8, 15 | 7.8 |

A fixed gap would tax every small group. The last four are within noise, so I took away packets until they differed:

| Read p99, with packets a second of | No limit | 40,000 |
|---|---|---|
| By measured delay | 4.4, 5.5 | 1,376, and 14,335 missed |
| **One in flight, with top-ups** | 3.6 | 13.6 |
| A second if a read waits | 5.1 | Collapses: 295,188 missed |
| A second only while no queue stands | Not run | 26 |

Hurrying for a waiting read is the wrong instinct: in a backlog every read waits. The simplest rule won.

**Top-ups.** One in flight makes a line's own request later, and alone it lengthens the tail: on the made-up clock, at a 6 ms refill, p99 goes from 2.0 to 4.9 ms. But the
ledger applies a million reports a second or more, and only packets are scarce. With every line that is 4 units short riding along, p99 is 1.9 again, with 40% of the batches. Grants
double, and so does the log.

**Long paths.** A peer has one batch in flight for each 5 ms of its *quickest* commit. That figure must never rise: in a closed loop two batches double the delay, which would
earn four. `far.toml` is level: read p99 117 and 213 before, 176 and 117 after.

## Pushes

At 28,000 packets a second it still collapsed, and the capture showed 1.8 messages out for each one in: recalls and parked grants, each with its acknowledgment. A near peer's reply
to a push mostly waits until its batch is answered, so pushes now leave with that answer (`34deca9` has both ways). Revocations never wait.

| | Pushed at once | Held |
|---|---|---|
| 28,000 packets | 148,667 missed | None missed; p99 19 ms |
| 40,000, and all grantors paused for a second | Clears in 5 s; 1,631 missed | 2.5 s; none |

## How long to wait for a late answer

If a commit turns slow in mid-run, the quickest commit is out of date, so a batch leaves after a while regardless.

| Read p99 | Before | After 32 ms | **After 16 ms** |
|---|---|---|---|
| A near grantor dies, and the third is 40 ms away | 70 | 80 | 68 |
| Disk writes take 20 ms | 88 | 94 | 86 |
| 40,000 packets | 1,376 | 13.6 (no such limit) | 18 |
| 28,000 packets | Not run | 19 | Collapses, on a noisier host |

I shipped 32 first, and [the check](pacing-check.md) found its price. 16 was no worse than before in these runs, and gives up some margin at nearly three times the full load.
It may also drain a backlog more slowly: in the check's harshest scenario reads recovered in 12.9 s, against 6.8 and 7.8 with 32, and 16.8 before. All those runs were void, as the one machine
was overloaded. Telling a slow commit from a full network, perhaps by a ping's time, would allow both.

## On real machines

[Scale before advances](scale-before-advances.md#the-pacing-of-batches) has three alternate runs of two loads on 18 machines. The storm's refill p99 fell by 30%, as in the model (23 to 16), but the packets by only
a fifth: with 180 peers and 15 ms for a refill, most already sent little more than one batch for each. On a lightly loaded group the median refill is up to 1.3 ms *longer*, and the tail no longer.
An earlier series there, with the wait of 32 ms, lost its readers' summaries through my mistake. Only its segments remain: 197, 162 and 206 thousand a second before, and 143, 128 and 148 after.
The gain from top-ups at full load has been seen only in the model.

## On a seed that was not tuned on

Three alternate runs on a quiet, slower host gave the model's read p99 as 12 to 18 ms, against 27 to 31: less than the fourfold gain that I saw while tuning.

An earlier series, with the wait of 32 ms, fell on a starved host, where the generator ran up to 720 ms late. It proves little, but it leans the wrong way:

| Three runs each | Before | With 32 ms |
|---|---|---|
| Seconds that the cores waited for the host, in a round of 177 s | 176, 512, 141 | 572, 473, 29 |
| `group-sixth`: read p99; reads missed | 37, 1,475, 160; 0, 6,337, 0 | A miss, a miss, 49; 52,176, 149,372, 0 |
| `stall-sixth`: reads missed | 2,000, 0, 74 | 2,396, 1,255,407, 0 |
| `storm-sixth`: refill p99 | 28, 26, 24 | 17, 117, 20 |
| `peak`: read p99 | 4.2, 672, 3.9 | A miss, 102, 3.4 |
| `bench refill`, M a second | 1.07, 1.15, 1.63 | 1.00, 1.39, 1.49 |

When a peer or grantor is kept off its core, waiting for the answer adds to a delay that fewer packets cannot shorten. That was one more reason for 16 ms. Starvation was not tested under control.

## Wrong guesses, and what was not kept

- That the limit was the machines'. Half of the packets were of my own making.
- A stint at a grantor was counted in batches. With answers as the clock, that keeps peers longest at the slowest grantor. It is now 8 to 16 s.
- I made a peer "distant" after a minute of slow commits, for laptops that travel. A slow group then made *every* peer distant, and doubled the reads' p99. It is gone (`ecb3427`).
- Six entries in flight at the grantors, not three, gave read p99s of 6.4 and 8.2 against 12.5 and 11.5, on a noisy host. It costs the leader 45% more packets and the grantors a quarter more CPU. The model
  does not charge packets as CPU, and the machines do, so I did not trust it. It is the next thing to try on them. Two entries gave 15 and 19.
- Nodes that only merge batches were not built, and nor was sending a late grant after its reader.
