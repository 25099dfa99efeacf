# Uneven frames on a long link, and wake-ups on loopback

Follows [what-limits-the-tools.md](what-limits-the-tools.md). Figures are from `scripts/time-tools` on six cores of a busy virtual machine. Variants took turns. The trials compared no bytes, and the runs of finished code did.
The trials are behind variables in the commit "Try quicker starts on a long link, and fewer wake-ups on loopback".

## Uneven frames

36 frames of 2 to 14 MB came at 65 MB/s, against a target of 80. Their 266 MB need 2.13 s of the link. A dial and TCP's slow start take about 0.5 s, so the roofline is near 100 MB/s.

`ss -ti` at the sender, ten times a second, showed three causes.

| Seen | Cause | Change |
|---|---|---|
| The first connection fell idle, and a fourth began. This was the untraced stall at the seventh frame | A frame's last block was under 256 KiB. It counted as a short read, for which the first connection is kept clear | A block past a file's start counts by the length that was asked for |
| The rate sank from 125 to 60 MB/s toward the end | Readers divide half of the cache, and every finished frame still counted as a reader. By frame 36 the one reader had 3 MiB ahead | A frame's run takes the place of the one before |
| The stream stood still for 0.3 s at each new connection | The block that is needed next is on a connection in slow start, and connections start one after another | Tried: dial them together, as soon as a far peer streams |

| On a mount, s | Runs |
|---|---|
| Before | 3.83, 3.95 |
| The last block counts as long | 3.71, 3.61 |
| That, and dials together once the first connection has a queue | 3.69, 3.84 |
| That, with no wait for a queue | 3.58, 3.57, 3.53 |
| The last, and a new connection's load counts eightfold | 3.55, 3.61 |
| The last, and frames' sizes are asked for twice as early | 3.54, 3.59 |
| The last, with half; twice the path's part of the depth | 3.72, 3.55; 3.53 |
| The last, and stakes are kept for those sizes | 3.53, 3.48 |

The sinking rate was first blamed on frames of unknown size, and then on the allowance. That a deeper window changed nothing showed that another bound was in force.

All three changes together gave 81, 77 and 79 MB/s through the mount, the gateway and Python, from 64, 69 and 68. Even frames on a mount rose from 83 to 89, and one file stayed at 92. Those are means of two runs, on cores that other work kept full.
**Dialling together is not in the product.** It changes the scheduler, and was not through the simulation in time. By the table it is worth about 0.1 s.

The product has the other two. They gave medians of 77, 82 and 77 MB/s over three runs, beside nginx's 53, and 88 for even frames on a mount. The last block alone gave 73, so the count of readers is worth about 4 more.
Each of the mount's rows had one run that took 0.8 s longer, at 63 and 71 MB/s. That was not traced. What else is left is the wait for new connections.

## Loopback: wake-ups are the limit

By `perf`, the six cores were idle for half of the time or more while frames or small files were read. One thread waits for another, and waking a sleeping core of this machine is dear. To test that, the serving thread polled for its next request instead of sleeping. Medians of four runs:

| Figure | As it is | One thread | One that polls | nginx |
|---|---|---|---|---|
| Frames on a mount, MB/s | 1,151 | 1,212 | 1,399 | 826, in the next set |
| A small file through the gateway, µs | 220 | 246, with larger batches of guesses | 172 | 178 |
| Frames through Python, MB/s | 1,020 | 1,000, likewise | 1,082 | 826 |

So without its wake-ups the mount would meet its target, and the gateway just. Neither was kept. One thread would then copy for all readers, which was not measured, and the gateway used a sixth more processor time. Polling on the gateway's usual workers made it slower, at 258 µs, for twice the processor time.

| Also tried | Result |
|---|---|
| A cache of 48 MiB, so that buffers are used again sooner | Mount 1,233 for 1,151, within the noise |
| Two FUSE threads | 1,045 |
| A send buffer and chunks of a whole block | Python 1,061 for 1,020, within the noise |

Python's runs varied from 0.7 to 1.4 s, more than any change moved them. It waits for one request for each MiB.

`cat` took 0.57 to 2.13 s for 2 GiB with one build, where nginx took 2.2 to 2.3. That spans its target of 2.5 times, and the spread is not explained. Of the busy time of both ends, BLAKE3 and AES took 26%, copies 17% and wake-ups about 8%.
Nothing was tried for a peer's reads for each core.

## rclone's rows

They failed because its server caches folders, and the script made each input just before its row. All inputs are now made first.
