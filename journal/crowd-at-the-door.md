# A crowd at the door: ranks in the ClientHello

## The problem

On 200 machines, grantors that restarted as 30,000 devices dialled took 8 s to find each other. `bench refill --crowd 30000
--fault outage` reproduces it on one. Members stood in the same queue as devices, behind a backlog of 4,096 and 1,024 handshakes, and
gave up after 2 s. A device that had no answer in 30 ms dialled the other two as well, so the crowd was three times its size. The kernel
dropped about 400,000 packets at the full backlogs, and a dropped first packet costs a second.

## Options

1. A port for members alone. It is the only full separation, but it is one more setting and one more hole in each firewall. Not built.
2. Members known by their address. That fails behind NAT and on one machine. Not built.
3. A rank as a second ALPN name, read by peeking before any public-key work. An older listener ignores it.
4. For devices, strictly one attempt at a time. A command would then wait long for a silent grantor, one time in three. Not built:
   the second attempt is marked as a spare instead, which only a crowded grantor refuses, and the third waits.

3 and the spare are kept (`bf0ff33`). The listener has to accept everyone to see who is a member, so a full queue now refuses.

`countdown-lab bench refill --crowd 30000 --fault outage --rate 2000 --seconds 18`, with two cores for each grantor and four for
the crowd, on a shared 32-core virtual machine. The outage lasts 2 s. Times are in seconds.

| | Before (`82c7db6`) | After |
|---|---|---|
| From the start until all have a leader | 5.10, 3.16, 1.45 | 0.42, 0.39, 0.46 |
| Longest refill, outage included | 6.6, 7.0, 6.2 | 3.1, 3.1, 3.2 |
| The crowd is back | 6.0, 5.9, 4.8 | 5.7, 5.8, 5.6 |
| The crowd's first joining, with no outage | 4.5, 4.3, 4.1 | 5.4, 5.5, 5.2 |

The price is the last row, and in one run the row before it: a device that is turned away rests, and has made a key share for nothing. The second that refills
still wait beyond the outage is about a peer's longest rest between attempts.

## What failed

- **The first version was worse than none**: 10.7 and 1.9 s to a leader, against 2.6, with all three grantors on two cores. It refused
  cheaply but every device still dialled three times, so the backlog stayed full, and a rank is of no use to a packet that was dropped. Devices
  now have two attempts at most, and a member opens a further socket every 40 ms until one connects.
- The stream of handshakes also took new sockets before it handed over finished ones, so a crowd could use up all its turns. It
  now hands over first. Alone, that gave 2.7 and 2.0 s.
- **With all three grantors on two cores it is still slow:** 1.7 and 3.1 s, against 2.6 and 2.4, at a version just before the last. The
  backlog overflows there too. Only a port of their own would help grantors that small.
- A caller that hung up inside its hello made the peek spin, since a closed socket stays ready (`08dab9b`).

I expected to need a cheap refusal while there is no majority. Once members go first that lasts 0.4 s, and devices would lose the
message that says why a grantor is held back.
