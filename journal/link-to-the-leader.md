# A device's link: go to the leader, over standing connections

**Partly replaced.** Devices that are no serving peers now [keep to followers](off-the-leader.md), and [one rule](one-rule-for-the-link.md) has replaced these detectors.

## The problem

The leader is to answer refills from memory, so a peer at a follower pays a round trip for nothing. The link instead took turns among the
grantors. It also had three ways to leave one, each with its own timer, and two of them believed the grantor's own word that it had a majority. A leader that is cut off
remembers its majority for 800 ms, and its own beacons for 700 more. A follower that hears but cannot send never finds out.

## Options

| Option | Verdict |
|---|---|
| Shorten the grantors' memories | They also keep elections calm, and it does nothing for the follower that cannot send. Not built |
| Put the leader in the welcome, and send that again at each change | An election would write to every idle device just when peers need the grantors. Not built |
| Ask the one grantor who leads, and dial that | A cut-off leader names itself. Not built |
| Be connected to several, and compare what they say | Kept |

A peer keeps a connection to each grantor, and asks each to say who leads. Any other device does so only while its work is overdue. One ordering
picks the connection: not silent, then the newest term, then the leader itself, then the follower with a majority that stalled longest ago. The successor's term
exposes a replaced leader, so no timer has to.

Two instances of the shared estimator do the detecting. One times pings, and says when a grantor is silent. The other times answers, and says when work is overdue.
With only the first, every commit on slow disks would look like a stall.

| In `wire/src/group` | Before | After |
|---|---|---|
| Named durations | 20 | 7, and the two ends of one back-off |
| Reasons to move | Silent, no majority, stalled, its turn is over | A connection with more merit |
| Estimators and back-offs of its own | 1 and 2 | None |

## Figures

A revocation's wait in ms, on a paused clock with 1 ms for each hop (`cargo test -p countdown-grantor --test group link:: -- --nocapture`). The fault strikes the grantor that the device uses.

| Fault | At the leader, before | After | At a follower, before | After |
|---|---|---|---|---|
| Killed | 37 | 14 | 7 | 7 |
| Paused | 82 | 107 | 57 | 107 |
| Cut off from the other grantors | 1,521 | 109 | 711 | 109 |
| Not heard by the other grantors | 3,009 | 109 | 3,009 | 109 |
| Out of the device's reach | 57 | 107 | 57 | 107 |

A peer's refill waits 17 ms if the leader is killed, and 88 if it is paused, cut off or not heard. Silence now takes 100 ms to judge, not 50, on purpose:
that is about an election, so a paused leader's peers move once, and a leader that is merely busy keeps them.

`scenarios/speed/leader-*.toml`, cut down to 40 peers and 4,400 reads a second, because the full load overran a 32-core machine that already had a load average of 75 to 110.
Three alternate runs at `99dc5a3` and with this link, both before the leader answered from memory. No read was missed. At that noise the two are level.

| Longest read, ms | Before | After |
|---|---|---|
| Leader killed | 59, 78, 139 | 51, 68, 23 |
| Leader paused | 164, 100, 113 | 100, 125, 109 |

`bench refill --crowd 10000 --fault outage` on the same machine, two runs each: the crowd was back after 5.9 and 10.0 s before, and 5.6 and 5.0 s after.
Peers moved about three times as often, since they go to the first grantor that returns and then to the leader.

## What failed

- **Standing connections made the end of a cut worse.** I dropped all packets between one peer and the grantors for 0.8 to 4.5 s, with nftables in a network namespace, and timed a waiting
  read from the end of the cut. Eight cuts gave 283 to 696 ms with the old link, and 45 to 2,133 ms with my first version, whose connections all sat in TCP's back-off.
  Now a link whose connections are all silent dials beside them, and a peer opens a further socket every 160 ms: 0 to 113 ms. My first set of cuts ended just before
  the kernel's own retries, and showed no problem in any version.
- I first reset the overdue back-off whenever nothing was owed, which is also true just after a move. A peer that could not reach a slow leader would have
  gone from follower to follower for ever, dropping each answer. Found by reading. Only an answer resets it now.

## Still open

A leader that can send but not hear goes on sending beacons for 800 ms, so no successor is elected, and no link can help. That is from reading.
