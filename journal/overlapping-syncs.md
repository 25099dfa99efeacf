# Overlapping syncs

## The problem

At 1,000 commands a second a grantor's disk is always syncing. An entry waits for the sync that it has just missed, and then for its own. With syncs of 20 ms, the slowest 1% of delegations took 42 ms. The least is one sync.

The leader's sync already ran beside the followers', so that guess was wrong. Three disks help little: the second of three random waits is still 94% of a sync at p99.

## Options

| Option | Verdict |
|---|---|
| Several syncs of the one segment | On paper only. The lab's slow disk would show a gain that no real disk has. Small frames share a page, which the kernel writes once at a time, and `fdatasync` waits for every page of its file that is being written. Padding frames to pages would make the log ten times larger |
| `RWF_DSYNC`, which syncs only its own range | On paper only. It needs the padding too, and the lab and the fault check do not slow it down |
| Stripe the log over several files | On paper only. It changes the format, the rule that tells a torn write from damage, and how a copy shows that it is whole |
| Stagger the three grantors' syncs | On paper only. It gains a third of a sync at best, and nothing once a grantor is down |
| **Previews** | Built |

## The rule

The log is as it was: one frame at a time, and it gets every entry. While it syncs a frame, up to three *previews* of the next go to three small files, a quarter of a sync apart. A preview is that next frame as far as it is known, and names the frame before it. Its entries are acknowledged once both are durable. A start appends the longest preview that follows the log's last frame.

- Only entries are previewed. A vote, a truncation or a snapshot waits for the log, and so does all that follows it.
- The witness moves to a preview before its entries are acknowledged. So a copy of the folder without that preview is not taken for the newest.
- Previews begin once format 9 is in force, since a grantor may go back to 0.7 until then.
- None begins within 0.5 ms of another sync, so a fast disk gets few.
- A disk that flushes one sync at a time would only make the log queue behind them. If the log's syncs keep taking half as long again as they do alone, previews stop for 1,024 frames. That rule has a unit test. **No such disk was timed.**

What it costs in safety: rot that no start can tell from a torn write could be in the last frame, and can now also be in the preview after it.

## Figures

`scenarios/speed/short-jobs.toml` on 32 idle cores, with a switch for previews in one build. Times are in ms, one figure for each run.

| Added to each sync | | Without | With |
|---|---|---|---|
| 20 ms | From `delegate` to the first read, p50 and p99 | 42 and 52 | 31 and 36 |
| | The delegation, around p99 | 42 | 28 |
| 2 ms | From `delegate` to the first read, p50 | 10.2, 11.3 | 9.2, 9.7 |
| | The same, p99 | 13.3, 15.4 | 12.8, 13.1 |
| | Later reads, p99 | 3.8, 4.5 | 4.0, 4.2 |
| | The three grantors' cores | 3.2, 3.5 | 3.8, 3.9 |
| Nothing | From `delegate` to the first read, p99 | 12.3 | 12.5, with previews forced on |

The rows for 2 ms have [fewer entries](hops-of-a-start.md). Before that change previews gained nothing at p99 (13.8 and 13.8; 14.6 and 13.8; 12.8 and 13.1), and slowed later reads from 3.9 to 4.7.

The last row was the surprise. **With syncs of half a millisecond a start is hardly quicker, so two syncs were not what stood in the way of 10 ms.** Previews stay for slower disks, where they take off a third.

The lab holds each sync for the added time, side by side with the others. That is how a network disk behaves.

## How it was checked

The store's test of random crashes and power cuts also runs with previews. It counts the histories whose acknowledged entries were in a preview alone, and checks that none of those is taken as current without it. Six seeds in nineteen of the simulation have previews. The fault check's slow disk loses and tears them as it does the log's writes.

Previews were [taken out again](taking-previews-out.md) after release 0.8.
