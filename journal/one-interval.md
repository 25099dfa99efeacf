# One interval for a crowded leader

## The problem

Each miss under load had been met with one more rule, until a crowded leader had eight. Several could be taken out without failing any test.
So each of the grantors' pacing rules was switched off by itself. The switches are in `e68a536` (`COUNTDOWN_OFF`).

## What each rule gained

**Packets** were measured in `grantor/tests/group/crowd.rs`, on a paused clock: 56 peers, 40,000 reads a second, and a leader whose card passes 75,000 packets.
The load needs twice, four times or over ten times that. Cells are the reads' mean wait and p99 in ms, over the two seconds after the first two.
They repeat exactly, except in the last column, which varies by about 3 and 15.

**Processor time** was measured with `bench refill` on virtual machines of 8 otherwise idle cores, two for each grantor. It is that of all three grantors, in µs for a batch.
The load's own two cores were nearly full in the runs with mergers, so waits there show only large differences.

| Switched off | No mergers, 2× | No mergers, 4× | No mergers, 10× | Mergers, first 2 s of 10× | The leader is paused, 4× | Processor time | Outcome |
|---|---|---|---|---|---|---|---|
| Nothing | 12.5; 23 | 25.7; 50 | 125; 168 | 46; 357 | 39; 315 | 144 merged, 496 direct | |
| The gap | 21.1; 30 | 780; 1,262 | 1,219; 1,746 | 47; 363 | 38; 294 | | Kept |
| Its part that adds up the queue | 17.5; 29 | 36.7; 54 | 125; 168 | 46; 357 | 39; 310 | | Kept, as the interval |
| Its part that follows the present queue | 13.4; 26 | 27.8; 54 | 125; 167 | 46; 358 | 39; 306 | | Deleted |
| A queue must stand for two rounds | 10.4; 17 | 16.3; 27 | 125; 168 | 45; 357 | 36; 304 | | Deleted |
| The gap narrows slowly at first | 14.3; 25 | 27.9; 53 | 125; 168 | 46; 357 | 41; 319 | | Kept |
| Notices are held while a queue stands | 12.5; 23 | 25.7; 50 | **1,436; 2,342** | 60; 343 | 45; 321 | | Kept, from the interval, and now tested |
| Notices are held for half a gap | 12.5; 23 | 25.7; 50 | 125; 167 | 46; 354 | 42; 325 | | Merged with the last |
| Mergers need five rounds with a queue | 12.5; 23 | 25.7; 50 | 125; 168 | 43; 332 | 41; 319 | | Deleted |
| A new leader appoints mergers at once | 12.5; 23 | 25.7; 50 | 125; 168 | 46; 357 | 41; 317 | | Replaced; see below |
| A merger's notices are held for 1 ms | 12.5; 23 | 25.7; 50 | 125; 168 | 46; 357 | 38; 299 | 145 merged | Deleted |
| Mergers are not judged while batches queue | | | | | | | Deleted; see below |
| Entries are 1 ms apart while there are mergers | 12.5; 23 | 25.7; 50 | 125; 168 | 46; 357 | 42; 321 | **173** merged | Kept |
| Entries are spread over a commit | 12.6; 24 | 25.3; 50 | 125; 168 | 45; 351 | 41; 314 | 526 direct | Kept |
| Of that, only the floor of 0.5 ms | 12.5; 23 | 25.7; 50 | 125; 168 | 46; 357 | 40; 317 | 522 direct | Kept |
| Appends that only name a commit are left out | 12.6; 24 | 27.3; 51 | 125; 167 | 46; 353 | 41; 324 | 530 direct | Kept |

Merged times are means of six runs at 20,000 refills a second, and direct ones of four at 5,000 with `--logged`. The last three rules gain 5 to 7% each, and are the next to doubt.
The disk's rest, the rests after queries and the throttle on closing connections were not measured again.

In two surges each way (`--surge`), peers left their mergers 200 times with the respite for mergers, and 1,008 and 1,225 times without it. But the group served 437,000 and 502,000 refills a second
against 443,000 and 461,000, and the p99 afterwards was 47 and 38 ms against 39 and 41. The single run that [had argued for it](batch-queue.md) did not repeat.

## The choice

One number, the interval, grows by a quarter of the peers' reported delay in each tick. The gap is the interval up to 20 ms, notices wait for it less half a gap, and mergers start at 2 ms.
It at most doubles in a tick. That replaces both rules which kept one stall from looking like a crowd.

| | No mergers, 2× | 4× | 10× | Mergers, first 2 s of 10× |
|---|---|---|---|---|
| The old rules | 12.5; 23 | 25.7; 50 | 125; 168 | 46; 357 |
| **One interval, a quarter of the delay, up to 100 ms** | 11.9; 23 | 22.8; 53 | 125; 167 | 44; 353 |
| An eighth, up to 90 ms | 12.1; 23 | 24.3; 54 | 125; 168 | 45; 351 |
| A sixteenth | 13.3; 24 | 25.1; 55 | 125; 168 | 46; 343 |
| An eighth, up to 50 ms | 12.1; 23 | 24.9; 53 | 791; 1,340 | 49; 341 |

## A leader that falls in a surge

The election was over 90 ms after the pause, and the first read was served at 300. In between, each peer cost the surviving grantors about 15 packets within 40 ms, and every commit waited in that queue twice.

| At 4× | Mean; p99 |
|---|---|
| The interval grows from nothing | 44; 325 |
| Devices hear of a leader only once its epoch has begun (`6210894`) | 98; 429 |
| That, and the interval starts at 20 ms | 50; 337 |
| The interval starts at 20 ms | 30; 270 |
| **It starts at its widest**, once 16 peers say that they had mergers | 25; 255 |

I expected the late announcement to win, since the epoch then begins 80 ms sooner. But the peers' first batches ask for nothing, and answering them at once only keeps the queue standing.

**Still missed:** at 10×, half a second or more of mean wait, and reads are refused. No variant mended that. Only fewer packets from each peer can.
