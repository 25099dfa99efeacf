# One read path

## The problem

The client had two behaviours. A plain handle left a silent peer after 60 ms. A `patient()` handle
waited a second more, since a false alarm pays for a read twice. Every shipped tool was patient and the
lab was not, so the lab's failover figures described nothing that a user ran. Around that had grown 37
named durations, with separate timers for a peer that was shunned, crowded, in a bad spell or "left".

## Telling a silent peer from a thin link

A download reads from up to four peers. On a thin link their replies share one queue, so a healthy
connection can get nothing for a second while the others' bytes pass. Its own round trip, measured when
the link was idle, says that the peer is dead. `thin_link.rs` models this: four peers take turns of 64 KiB on
a link of 1 Mbit/s, and the reader needs 12 units.

| Rule | Units spent | A paused peer on a LAN is left after |
|---|---|---|
| Each connection's estimator alone | 24 | 70 ms |
| One second more, as `patient()` did | 24 | 1,060 ms |
| **Move only to a mirror that has answered since the silence began** | 12 | 70 ms and one round trip |

I expected the extra second to be enough, and it is not: with more peers or a thinner link any fixed
allowance is too short. The rule that won needs no number. A ping to the mirror passes through the same
queue as the suspect's bytes, and behind them. So if the fault is on the reader's side, the suspect speaks
first. The same holds for a gap in Wi-Fi. If the mirror is not connected yet, its handshake is the answer,
and that had to be paid anyway. All candidates are pinged together, so a second paused peer adds no wait.

Allowing for the bytes in flight at the measured rate was not built. 16 MiB take 134 ms at 1 Gbit/s, which
misses the 100 ms on an ordinary LAN.

Two smaller rules came from reasoning, and have only unit tests. A link that took 400 ms over one reply may
stall for as long, since a lost packet is resent through the full queue. And a pong that waited behind a steady
flow of the reader's own replies counts only for the longest gap among them. Otherwise read-ahead on a
fast link would teach the estimator a long round trip.

With real TCP, `get` fetched 24 MiB from four peers through one 8 Mbit/s queue (`htb` and `pfifo` in a network
namespace) of 40, 200 or 600 packets. All six runs spent exactly 25 units, as did six with `patient()`.
The only losses were the queue's own. Random loss was not tried.

## What a user sees

One 64 KiB file through the gateway, just after its peer was signalled. The mirror had not been dialed.
Real processes on one machine of 32 cores at a load average of 50 to 130, old and new in turn, in ms:

| The peer is | With `patient()` | Now |
|---|---|---|
| Paused | 1,063, 1,060, 1,058, 1,059, 1,063 | 78, 83, 90, 79, 80 |
| Killed | 7, 8, 6, 9, 7 | 9, 7, 9, 6, 9 |

## "No majority" is one peer's word

A read used to cross a peer off for good once it said this, and three such peers ended the read. After an
outage the peers rejoin later than the majority returns, so reads were refused that could have been served.
Now such a peer is asked again every 100 ms, and the client asks the group itself. If the group answers, the read
keeps trying for 3 s and considers more mirrors. The price is that a refusal in a real outage comes 0.75 s later.

My first plan was to use the refresh of the routes as that question. But a grantor answers for routes from
its own copy, with or without a majority, so the question is the capability's status.

Three limits on moving among cut-off peers became one: a read considers three peers, and one more for each sign that
the grantors work. It takes each sign once, because units left over on other peers would otherwise send every read
round all mirrors during an outage.

`hopping.toml` with 100 to 200 reads of 3 KiB a second for each agent, on the same busy machine, with the same
peers and grantors and no vouchers. Two seeds, one run each, so only large differences count:

| Client | Missed of about 125,000, every second counted | p99, ms | p99.9, ms |
|---|---|---|---|
| Before | 51, 64 | 459, 180 | 1,245, 1,442 |
| After | 47, 47 | 233, 143 | 483, 385 |

At its full rate the scenario overloaded the machine, and both runs were void. In that state the new client
missed more (287,000 reads) than the previous release with its vouchers (176,000). That needs a quiet machine to judge.

The simulation then found a read that took 10.06 s (seed 628 of 3,200). A reply on a connection gave the reads behind it
five more seconds, and asking again made it likelier that a read came to such a connection late. Now a read gains only the time that it
spent behind replies.

## What `--passes` must allow for

I assumed that a failover costs the reads in flight at the failed peer, which is half of a download's lanes, and gave
small downloads that much to spare. Then I paused or killed one of two mirrors at 30% of a `get` under `--passes 1`.
The peer took its stock with it: up to 13 units of a count of 27, and 24 of 145. The download ended with exit 6 in 5 of 12 runs, and
in 7 of 12 with the previous release. A spare that covered this would pay for half of a second copy. The cure
is for a peer to keep fewer units. With the peers' new stock rule, the failed peer held at most 4 of 27 and 23 of 145, and
4 of 12 runs still failed. Small downloads now get 4 to spare, and 5 of 6 such runs finished. Large ones keep 16, which is sometimes too few.

## What is left

Sixteen durations, all in `timing.rs`. Each peer has one time until which it is avoided, with the fault that
caused it. The fault stayed because ordering by the time alone would put a peer that is cut off, for 2 s, ahead of one that
merely has a queue, for 30.
