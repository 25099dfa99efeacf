# A peer says that its disk hangs, and the reader decides

## The problem

A mirror whose disk hangs answers pings. So each new job waited 5 s for it, its units stayed with the hung reads, and `/health`, `status` and the metrics showed nothing. Nor did they show a mirror whose disk was full.

## Designs

| Design | Verdict |
|---|---|
| Refuse reads of a share whose disk hangs | Not built. A disk that spins up for 8 s may have the only copy, and the peer cannot know |
| Say "cut off" in the pong | Not built. It speaks of all the peer's shares, and each reply from the page cache takes it back |
| Probe each disk on a timer | Not built. It keeps disks awake, and a probe's file may be cached when others are not |
| **Say `Stalled` of each request, and keep it** | Chosen. The reader withdraws the request only if another copy is in order |

The peer knows when each call on a disk's thread began. From 500 ms on, that share is stalled, and from 5 s on operators are told. A request's unit now stays with the connection and not with the thread, so a cancellation frees it at once.
That holds only at a stalled disk: at a sound one, a holder could otherwise keep the disk busy with no units.

In a story, no read beside a sound copy takes 100 ms once the peer knows, and with no other copy none fails in a hang of 7 s. `a_peer_tells_of_a_disk_that_hangs_and_gives_its_reads_back_meanwhile` has a real peer. The waits were not timed on real processes.

## A mirror that trickles

A mount read twelve frames beside a cache on a link of 2 Mbit/s, and a quick full copy. Each took 4.4 s. The first read of a file has no known length, which counted as none, so it looked free at any peer. At a peer that is known to be thin it now counts as a MiB, and the twelve took 4.4 s in all.
We had first blamed the rule that an untimed peer gets one read at a time, and lifting that changed nothing.

## What is left

- A disk that nobody reads is not known to hang. The first reads wait 500 ms.
- A hang in a mirror's own copying shows only once a reader meets it.
- `status` names a peer whose disk hangs. One that is full shows in `mirror list`, `/health` and `countdown_peer_failing_copies`.
