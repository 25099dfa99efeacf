# What limits each tool

Follows [one-pipeline.md](one-pipeline.md), whose table of limits it replaces. [One allowance for a device](one-allowance-for-a-device.md) closed the two widest gaps, and this entry has the others.

Figures are from `scripts/time-tools` on six cores of a virtual machine whose other cores were overloaded. nginx's own rate varied from 820 to 1,080 MB/s between sets, so compare only within a row. Variants took turns, and most of these runs did not compare the bytes.

## The long link

`get` of 256 MiB took 3.53 s, and `cat` 2.95. The earlier entry blamed its start, which was under half of that. `strace` showed three causes.

| Cause | Change | Seconds, each on top of the last |
|---|---|---|
| | None | 3.53, 3.52 |
| It asked the group for the share's origin three times in a row | Once, beside the listing | 3.59, 3.32, 3.41 |
| Its listing counted as a short read. So its blocks left the connection that TCP had just warmed up, for one cold one | A stream keeps the main connection unless short reads go on | 3.06, 3.06, 3.06 |
| `fallocate` takes 134 ms on tmpfs | None. A disk does that at once, and it shows a full one before a unit is spent | |

The 3.06 is from a trial that ignored a peer's first short read. Two rules were then wrong. To forget short reads at any long one on the main connection would stop a mixed reader from getting a second. To ignore them only while long ones are open there lost the connection when it first ran empty. They are now forgotten once two long reads queue there.

| 200 small files, ms each | Gateway | Mount |
|---|---|---|
| With one allowance | 5.2 to 6.1 | 4.9, 5.0 |
| The forecast rests by the 15 guesses that this count pays for, not the 64 that it wants | 4.4, 4.7, 4.7 | 4.4, 4.5, 4.1 |

The first four files take 0.4 s of the 0.9, while TCP and the forecast start.

Frames run at about 110 MB/s from the fourth on. The first takes 0.62 s, to dial and for TCP's slow start. The second takes 0.45 s, as two more connections start. Those two are why 24 frames average 84.
Thirty-six frames of 2 to 14 MB, which were not used for tuning, got 67 to 72. They have the same start over fewer bytes, another stall of 0.3 s at the seventh frame that was not traced, and then about 100 MB/s.
Not tried: dialling all three connections at once. The scheduler waits for the first MiB so that a thin link keeps to one.

## Loopback: three trials that lost

Commit efc7e0b5 has them behind variables. Medians of four runs, in seconds.

| Trial | Input | Without | With |
|---|---|---|---|
| The mount puts the next two or three blocks into the page cache, but for their first pages | Frames | 1.27, 1.14 | 1.27, 1.20 |
| | 2 GiB | 1.76, 1.80 | 1.66, 1.58 |
| The gateway's HTTP has a thread of its own, so that a request wakes no second worker | Small files | 2.30 | 2.34 |
| Guesses are launched by another task, after the reply | Small files | 2.30 | 2.40 |
| Both | Small files | 2.30 | 2.19 |

The first was expected to gain two fifths, as the reading thread seemed to be the limit. It did cut that thread's time from 0.77 to 0.49 s a run. But the work only moved to threads that had to be woken for it. A tenth on one input does not pay for a race with revocation.
Huge pages for the heap, by glibc's tunable, made frames take 24 to 47% longer. One worker made small files through the gateway 18% quicker, but frames took 80% longer.

## Loopback: the limits

By `perf`, over all six cores.

| Figure | Limit |
|---|---|
| `cat` | The peer's two cores, which are 90% busy. Reading the page cache takes a third of that, and AES 11%. The reader uses 1.5 of its four |
| Frames on a mount | The kernel's path. The reading thread spends two fifths of its time in wake-ups and locks, and most of the rest on new pages. The mount's threads pin and copy each 4 KiB page, which takes as long again |
| Frames through Python | The interpreter and the gateway take turns, with one request for each MiB. Asking for more at once would put unread blocks into the socket, where the allowance takes them for read |
| Small files through the gateway | curl takes 96 µs of the 230 for a file. The gateway's profile is flat: wake-ups are 18%, and nothing else is over 3. On a disk it also syncs once for each folder, which was twice |
| A peer's reads for each core | [Half of its time is the kernel's](trials-at-the-reader.md). Nothing was tried |

## The last runs

[The manual](../docs/performance.md) has them, of 77249ce2, with every byte compared. Loopback's ratios to nginx moved more between sets than any change moved them. Over the day, frames were at 1.3 to 2.1 times nginx through the gateway, 1.2 to 1.6 through Python and 1.1 to 1.5 on a mount. With other work on the same cores they fell to 0.7, 1.0 and 1.2. Small files through the gateway took 1.1 to 1.5 times nginx's time.
On an idle machine only the peer's part of `scripts/time-reading` worked. The other two failed there, and the script of that hour lost the reason.

## The first figures, from an overloaded machine

[The manual](../docs/performance.md) has later ones from an idle machine. The long link's are alike. On loopback the idle machine's ratios are lower: `cat` has 2.3 times nginx and not 2.9, and the gateway's frames 1.5 and not 2.1. We do not know why.
Here the files were on tmpfs, the build had no link-time optimisation, and in rows marked ¹ other work shared the six cores. An earlier idle run gave a peer's core 2.4 to 2.7 times nginx's reads.

| | Target | nginx | rclone | `cat` | `get` | Gateway | Python | Mount |
|---|---|---|---|---|---|---|---|---|
| One file of 256 MiB, MB/s ¹ | 88 | 63 (62) | 64 (64) | 93 (91) | 88 (85) | 95 (93) | 90 (90) | 89 (89) |
| 24 frames of 12 MB, MB/s ¹ | 80 | 55 (55) | 57 (56) | | 93 (90) | 83 (82) | 83 (81) | 82 (75) |
| 36 frames of 2 to 14 MB, MB/s | 80 | 53 (53) | | | | | | **65** (65) |
| 200 small files, ms each ¹ | 5 | | | | | 4.4 (4.6) | 4.3 (4.4) | 4.5 (4.6) |
| `delegate` to a first file, ms ¹ | 360 | | | **436** (447) | **478** (492) | | | **482** (489) |

Bold figures miss their target. rclone's are from a later run. `get` of 10,000 small files takes 3.9 s, and rsync 3.6.
The first two frames take 1.1 s, while connections start.

| | Target | nginx | `cat` | `get` | Gateway | Python | Rust | Mount |
|---|---|---|---|---|---|---|---|---|
| One file of 2 GiB, MB/s | `cat` at 2.5 times nginx | 984 (829) | 2,822 (2,611) | 1,216 (1,060) | 2,480 (1,839) | 1,805 (1,173) | | 1,384 (1,124) |
| 100 frames of 12 MB, MB/s | 1.6 times | 709 (697) | | 1,485 (1,265) | 1,503 (1,328) | **1,113** (1,070) | 2,176 (1,900) | **1,064** (952) |
| The same ¹ | | 836 (821) | | 929 (720) | 623 (608) | 844 (655) | 1,051 (1,019) | 1,031 (745) |
| 10,000 small files, s | Mount and gateway as nginx | 2.25 (2.44) | | 1.04 (1.29) | **2.72** (2.90) | 2.60 (2.93) | 0.60 (0.68) | 1.50 (1.78) |
| The same ¹ | | 1.62 (1.86) | | 0.98 (1.42) | **2.37** (2.38) | 2.51 (2.84) | 0.70 (0.87) | 1.33 (1.77) |

A pinned mount gives the small files again in 0.15 s (0.16). Beside other work, one that follows took 1.4 s for that, rsync copied them in 0.78 s, and rclone read the frames at 253 MB/s.
