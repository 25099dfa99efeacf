# Home links: elections at a distance

## The problem

With no second excused, `laptops.toml` had a refill p99 of 319, 303 and 369 ms, against the promised 200. [Earlier entries](distant-peers.md) blamed
sleeping peers and thin links, and tuned how many units a far peer holds.

Listing the slow refills by time showed something else. Of 101 and 106 on two seeds, all but 9 and 0 fell in the second after a leader was lost. They took up to 650 ms,
with grantors only 14 to 28 ms apart.

## Where the time went

Timestamps in the grantors, for one election:

| Step | ms | Cause |
|---|---|---|
| The first in turn asks for pre-votes, and is refused. The second waits out its turn | 41 | The first had the shorter log |
| Pre-vote and vote | 52 | Two round trips and the writes |
| Until the epoch has committed | 231 | The new leader searched its log for what the follower had, at a round trip for each halving |

openraft's followers say what they have when they refuse entries. Our transport converted that answer to a type that has no room for it. On one network
the search takes a few milliseconds, so no test had noticed. The test of distant grantors had a short log, and followers that were level.

| Change | Until the epoch commits, ms | Refill p99 on seeds 1 to 3 |
|---|---|---|
| Before | 324 to 383 | 319, 303, 369 |
| Carry the follower's hint. Propose the epoch when a majority has answered, not after a back-off | 128 to 175 | 129, 193, 201 |
| Also wait for no candidate whose log is shorter | Not timed | 152, 160, 225, on a machine of two cores |

The last change saves a turn in about two elections of three, which the p99 is too noisy to show. On the paused clock, with 40 ms between grantors and a follower that lags, a refill
stalled for 625 ms before, and now for 330 to 380. What is left is round trips: after the epoch a peer needs one and a half, and a commit.

**The p99 is still on the edge.** Three or four elections in 36 s delay about 1% of the refills, so seed 3, with one more than the others, misses.

## Late reads

The lab now also judges only the reads that a plain server delivered within 200 ms, in a control run over the same links. Of those, 12.1, 10.8 and 13.4% were late before, and
8.8, 8.3 and 10.1% are now. The target of 0.1% is far off. Seed 2, by what the late reads had in common:

| Read | Late | Of | Why |
|---|---|---|---|
| The reader is abroad | 844 | 1,018 | 164 ms to any peer, so the plain server is often late too |
| The first at a peer | 801 | 1,613 | Two round trips of about 54 ms for the handshakes, one for the read and a refill. The plain server's three fit in 200 ms, and four do not |
| It moved to another peer | 270 | 296 | Telling a sleeping laptop from a slow one takes about 200 ms at this distance. The control run has no faults |
| Only a peer abroad served it | 208 | 208 | |
| Near an election | 187 | 1,701 | |
| Any other | 787 | 20,987 | Not traced. A lost packet costs one to three round trips, and the control run loses other packets |

Dialling every mirror of a capability ahead would remove most of the second row. It was not built, since it multiplies the handshakes of a crowd.

## A peer's distance

A peer took the quickest round trip of its connection for its distance, so it noticed only coming closer, or a new connection. A laptop in a VPN keeps its connection when it travels.
The danger in forgetting the minimum is that a crowded leader would look distant, and peers would then keep more batches in flight. The leader already says when it is crowded,
by a gap or a merger. Without either, 32 answers in a row that take twice the path and 20 ms more now become the path. Only unit tests cover this: no scenario moves a peer.
