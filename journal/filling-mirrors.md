# Filling a mirror must not cost more than it saves

**The window was reverted.** It is commit 7a462040. [On 213 machines](homes-and-lines-on-213-machines.md#what-was-changed-afterwards) it made the cold start far worse. Only the rule on reading ahead stays.

From a cold start, on-demand mirrors made the system collapse at a load that the full copies alone carry. With 21,000 reads of 1 KiB a second,
900 a second came within 200 ms, and none after the second second. With no on-demand mirrors, nearly all did.

The runs below have 32 peers on two cores, each charged 25 µs for a TCP segment, and 32 jobs with one home, for 8 to 12 s. They used logged refills.
**The machine was shared, and its speed changed severalfold.** In some minutes the control with no mirrors collapsed too, and the ten runs from then are left out.
Trust the counts of fetches more than the shares of late reads.

## The cause

A read of 1 KiB that misses costs a fetch of 64 KiB, at two peers. The jobs' files come to roughly 30,000 pieces, and the peers managed at most 2,000 fetches a second.
So filling takes over 15 s of all their time, and every read that missed waited for it. No order of service cures that. Most of those reads must not wait for a fetch at all.

## Each change by itself

| Build | Offered | Fetches for 100 reads | Late from the third second |
|---|---|---|---|
| The earlier client | 12,000 | 8.4, 8.7 | 97%, 97% |
| The same, with no reading ahead while fetches are slow | 12,000 | 10.1, 12.5 | 90%, 59% |
| The same | 21,000 | 4.8 to 5.2 | 98 to 99%, in four runs |
| The same, with the new scheduler. All below have both | 21,000 | 9.9 | 72% |
| *By folders*: after a slow miss, cold folders go to full copies, and return one at a time | 21,000 | 3.7, 1.7, 1.6 | 63%, 54%, 25% |
| *By a window* of reads in cold folders, which shrinks as misses slow down | 21,000 | 1.4 to 3.9 | 41 to 71%, in eight runs |
| **The window, with every read outside it optional at the mirror** | 21,000 | 0.7 to 1.5 | 0%, 26%, 26%, 26%, 55%, 56% |
| No on-demand mirrors | 21,000 | 0 | 0% |

Within a row of the last three designs, each run had other settings: a window of one at 1 to 50 ms, the home released or not, and once three homes (55%). None stood out from the noise.
The first two designs are patches in commit b607316b.

- **Reading ahead** was a small part. Stopping it doubled the reads in time at 12,000 a second, or better, and did not stop the collapse.
  These runs stopped it when a short fetch took 20 ms more than twice the quickest. On 213 calm machines a miss takes 11 ms at the median and 88 at p99, so that would have stopped it most of the time. The margin is now 100 ms.
- **By folders** swung. All leaves came back together when their pauses ended, and one run went from 21,000 in time back to 4,000.
- **The window alone leaked.** Even with a window of one at 1 ms, 6% of reads still missed. The likely way is that a busy copy looks silent, and its reads then move to a cold mirror.
  The guess that a folder is warm was not the leak: the same run never made it.
- **The rule that stayed** is applied when a request is sent, so no way of choosing a peer gets around it. An optional read that misses is declined, costs no fetch, and marks its folder as cold.

A mirror could decline by itself, and would know sooner. But only the reader knows whether it reaches a full copy, and a farm behind a firewall would be refused. That was not built.

## What is left

- The target is at most 0.1% late from the third second. One run of six met it. At this rate the full copies alone keep the peers' cores 98% busy, so the first second's fetches and handshakes leave a backlog that clears slowly.
- A leaf learns that misses are slow only from its own, so its first 64 reads may all cause fetches.
- A mirror's fetches are bounded for each leaf and device, and not in all.
