# Two round trips through a follower

**Replaced.** It went with the followers' intake: see [amounts in the log](amounts-in-the-log.md).

## The problem

A read that misses waits for a refill, and two peers in three are attached to a follower. There a refill took three round trips: the
peer's own, the forward and the append, and the acknowledgment and the word of the commit.

## Options

1. Leave it (`1e7b8b4`).
2. Attach peers to the leader. [Measured before](intake.md): one machine then handles every packet.
3. The leader says when it has stored an entry. Of three voters, it and one follower are a majority, so a follower that has
   stored the same tells its own Raft that the entry is committed (`27fa8c0`). The word travels while the follower writes.

| | 1 | 3 |
|---|---|---|
| Mean wait of a stream at a follower; paused clock, 20 ms round trip (`tests/group/paused.rs`) | 69.8 ms | 45.6 ms |
| Refill p99 with `rtt_ms = 2` between all machines ¹ | 44.0, 44.0, 42.0 ms | 33.8, 33.8, 33.8 ms |
| Read p99 there | 41.0, 42.0, 41.0 ms | 32.8, 32.3, 32.3 ms |
| `bench refill --rate 100000` on loopback: p50, ms | 1.19, 1.15, 1.17 | 1.07, 1.06, 1.07 |
| Its p99 | 3.5, 5.2, 5.7 | 3.6, 3.9, 3.9 |

¹ `scenarios/speed/peak.toml` cut to 40 peers, 16 agents, 60 shots and 8 s, with `rtt_ms = 2, apart = true`. The lab's delays run up
to 2 ms over in each direction, so the real round trip is several times that. All on a shared 32-core virtual machine.

On a slower machine, whose loopback storm has a median of 4.6 ms, it showed no gain.

## Why it is safe

It is Raft's own rule, checked by another member: both have stored the entry in the term that it was made in. It applies only while the
follower's applied membership has two or three voters, both among them, and its log holds no later one. A group of five gains nothing.

Two things that Raft takes for granted stop being true.

**The leader no longer knows the furthest commit.** A follower could acknowledge a revocation that the leader then showed as live. A
linearizable query now waits for the end of the leader's log. A test fails without that.

**A dead leader can commit.** Its append and its word may arrive after it has come back with an old disk, recovered from logs that
lacked the entry, and helped to elect another. I first took the case for the mirror image of a follower's late acknowledgment, which is safe. It is
not, because then the entry is in the leader's log for the recovering member to find. So the word counts only with the follower's ticket, which
changes whenever the follower reports its log. The recovery model loses an entry in 17 steps without tickets, and none in 2.2 million
states with them. Fences by term or by connection were dropped on paper: a follower may not know the term yet, and a recovery after a disk
failure keeps its connections.

Seeds 0 to 2,999 of the simulation pass at `27fa8c0`, and 3,000 to 4,999 with the next change.

## Fewer packets

With the shortcut, an append that only names a commit tells a follower nothing. It is held for 10 ms and dropped if another follows. The
answer to a forward leaves with the next pong (`75c0fa2`). `bench refill --rate 5000`, alone in a network namespace:

| | Before | After |
|---|---|---|
| TCP segments a second, the peers' included | 59,903; 57,479; 58,009 | 45,623; 45,833; 44,018 |
| CPU for a batch, µs | 444, 448, 467 | 401, 407, 430 |

At 100,000 a second the peers' packets drown the difference.

## Left alone

The pace's timers have a grain of 1 ms, but under load each arrival looks at the clock, and all pacing together is 5.6 of the 45.6 ms above. More
entries in flight would buy some of that with packets, which real machines lack most. The profile at 77,000 batches a second is flat: no function of
ours has 2%.
