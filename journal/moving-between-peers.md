# Moving between peers

An agent changes file every 5 to 20 reads, and the next file is usually on another peer. The units that it left behind
fill its window until that peer decides that the reader has gone. The reader knows sooner, so it sends `Release`.

## When to send it

| Rule | Outcome |
|---|---|
| Once the old peer has answered every read | Built first. It is a round trip late, and costs a packet of its own |
| **As soon as a read goes elsewhere, behind the last request** | Kept. The peer serves what came before it |
| Whenever a handle is dropped | Not built. `client.capability(id).read(..)` in a loop would wait for a refill each time. The client's own copy counts as a handle |

Taken alone, the rule would hurt two kinds of reader. A download's lanes use up to four peers at once, so
each lane counts as a reader, and a peer is released when the last has left. A program that reads two files in turn would
wait for a refill at every read, so a peer to which a reader returns within four reads is kept for eight. Agents with
runs of five or more never meet that rule. These choices were made by counting releases in `tests/client/release.rs`,
before peers acted on them.

## Staying at the last peer: not built

If the last peer also has the next file, staying there saves a refill. A throwaway model had 2,000 capabilities, each choosing
200 times among 16 of 400 shots, with three random mirrors for each shot:

| Peers | Changes of shot that move: by hash, staying | Busiest peer's part of the reads: by hash, staying |
|---|---|---|
| 40 | 89%, 87% | 3.6%, 3.7% |
| 200 | 93%, 92% | 1.1%, 1.1% |
| 40, and a publisher that has everything | 77%, 34% | 25%, 61% |
| 4 | 36%, 22% | 26%, 27% |

With many peers it saves almost nothing, because a capability ranks the peers alike for every file and so often
stays anyway. Where it saves much, it does so by trapping readers at the one peer that has everything. It would also let two
processes with one capability drift apart, and split the window.

## The first read at a peer

Medians of 200 on one busy machine, over loopback:

| Step | ms | How often |
|---|---|---|
| The query for routes | 0.7 | Once for a capability, or for a folder if the share has too many mirrors for one answer |
| TCP, TLS and one ping | 1.7 | Once for a peer, and again after a minute without use |
| A read that needs a refill | 3.3 | At each move |
| The same on a new connection | 5.1 | |

An agent that changes file 40 times a second has met 40 peers within seconds, so handshakes do not reach its steady p99, and
dialing ahead was not built. Among 1,000 peers they would: a client keeps 512 connections. A burst's reads already leave in
one write, which a test now checks.
