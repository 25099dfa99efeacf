# Links that are slow, but alive

Fault tests had killed, paused and cut off machines. Scripts that only narrowed a link, to between 1 and 4 Mbit/s, found four faults in the peer and the mount.

| Fault | As found | Cause |
|---|---|---|
| A peer cuts off readers that make progress | Of 40 jobs on 4 Mbit/s, 12 exited 6, and 53 units were spent on 28 frames | Its 60 s timed a whole reply. That was [only one cause](#a-crowd-loses-packets) |
| The kernel ends a healthy mount | 100 frames on 1 Mbit/s ended it at 604 s | The mount asked for a limit of 600 s on each call, and the kernel then aborts the whole connection |
| Waiting reads hold up cached ones | 36 s for a cached file, beside 80 reads | Every read of the page cache is a *background* request, and the mount allowed 64 |
| A killed reader lingers | 40 s after SIGKILL | A call that the mount has taken must be answered before its thread can end |

Three rules came of it. A timeout measures a lack of progress, never the length of a transfer. A read that waits holds up no read that need not. It can be interrupted.

## Progress

`wire::Progress` is the one timer for transfers. It counts bytes below TLS, since TLS takes 130 kB at a time. The kernel wakes a writer only when about 64 KiB have left, which sets the slowest link that is seen to move: 1 to 2 kB a second.
The price is that a holder who reads that slowly keeps one unit for a quarter of an hour, and so holds up `revoke --wait`. It gets no byte more.

`TCP_USER_TIMEOUT` would have been less code. It was not tried, as the simulation has no sockets, and a relay's closed window [has already misled it](bugs/busy-relay-ends-calls.md).

We read every other timeout for the same mistake:

| Place | Verdict |
|---|---|
| A snapshot between grantors | Each 256 KiB had 10 s, which needs 210 kbit/s. Now by progress |
| A peer's list of the files that it has checked | Each frame had 9 s. Now by progress |
| A receiver | It read by progress, in a loop of its own. Both ways now use the one timer |
| `put` | Right: it waits for the receiver's heartbeats |
| A relay | Right while a call is open. Its 10 s begin only once one end has closed |
| A piece of a manifest | By progress, but within 300 s, which needs 28 kbit/s. Kept, as an owner who trickles holds one of a mirror's turns |

The first three share the timer's own test, and were not run on a thin link.

## A crowd loses packets

With the peer mended, 7 to 17 of the 40 jobs still exited 6, most of them after 10 s and not 60. The link's queue of 500 ms was dropping a fifth of all packets, and TCP then backs off for longer than a reader waits.

| The peer's congestion control; three runs each | Packets dropped | Jobs that failed |
|---|---|---|
| BBR, the machine's default | 18 to 21% | 10, 17, 15 |
| BBR, with the jobs 0.2 s apart | 17 to 20% | 9, 9, 9 |
| Reno | 4% | 1, 1, 0 |
| Reno, 0.2 s apart | 4% | 1, 1, 1 |

| Tried, under BBR; three runs each | Jobs that failed | Units |
|---|---|---|
| Every call gets 50 s to start, for 9 | 3, 7, 1 | 61, 53, 54: a new connection after 1 s of silence repeats the request |
| That, with 28 s for a peer to be overdue and 20 s before a new connection | 4, 0, 2 | 36, 43, 41 |
| Excuse a crowded path, but only in the read's deadline | 3, 4, 2 | 37, 37, 41 |
| **Excuse it there, and before a peer counts as gone** | 0, 0, 0 | 41, 41, 40 |

Longer limits for all would also slow every true refusal. So only a path that has shown a full queue is excused: its dial took over 250 ms, or a reply has trickled for six times that. Its peer may then be silent for up to 30 s more, and is not asked twice.
A read still leaves it at once for a mirror that answers. The price is a later refusal if that peer has died, and a later new connection if a reader changes network amid a trickling reply.

Under Reno the same code failed 1, 0 and 0 jobs. That one had a handshake time out, and gave up at 8 s with no excuse. We think that its first dial came before the queue filled, and that its second was lost, which is how a dead peer looks too.
Switching the peer's sockets to Reno was not built: the choice is the operator's, and Reno alone did not pass.

## The kernel's limit

It was there for a mount whose process is stopped. No value is right for both that and a backlog, and nothing renews a call's time. So it is gone: a stopped mount now holds its calls, as a hard NFS mount does, and loses nothing when it continues.

## Signals

The plain answer to FUSE's interrupt is `EINTR`. We did not give it, as ffmpeg takes a failed `stat` for a missing frame, so a timer's signal could shorten a shot. The mount reads the thread's pending signals in `/proc`, and ends the call only for one that is fatal.
The kernel reports only a call's first signal, so after a harmless one the mount looks again every 100 ms.

The first version looked only for a pending SIGKILL, into which the kernel turns a fatal signal. Its test failed: the kernel does not do that for a thread that already has a signal pending, so a SIGTERM after a SIGUSR1 waited for the whole block.

## Tests

`tests/cli/mount/thin_link.rs` has all four, and `crates/client/tests/client/failover.rs` the crowded path. Those of the mount count the bytes that have passed the link, and no times.
