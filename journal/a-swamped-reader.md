# A swamped reader: traced, and not mended

[`peak` collapses](second-pass-timed.md#peak-on-half-the-cores) when readers and peers run out of the same processors. We found where the reads wait, and tried seven remedies. **None landed.**
The switches and `scripts/trial-peak` are in the commit "Try each rule of the scheduler, and remedies for a swamped reader, behind a variable".

## Cause

**The queue stands in front of the scheduler, which never sees it.** All of `peak`'s jobs share one process. When that lacks processor time, new reads wait in its runtime's queue of tasks, oldest first.
Meanwhile the connections' tasks keep the workers busy with older reads. So every read is late before it is submitted, and serving the newest first cannot help.

In one run on four cores the typical read took 5.3 s: 3.6 before it was sent off, 0.9 in the scheduler, 0.4 in the exchange and 0.3 to be verified. We were offering 32,000 reads a second, and 13,000 were served.
Plain servers then carried that schedule with a median of 26 ms and a p99 of 483. Compilers shared those cores.

Three things make it worse:

- A backlog has reads at many peers at once, which splits the window. About 40% of reads then wait for a logged refill, against 0.03% in a calm run.
- The scheduler and the B-trees took 22% of the readers' samples in two profiles, much of it in looking reads up. Handshakes were not among the top symbols. We did not count second askings.
- The lab keeps at most 2 s of an agent's reads open, and the scheduler refuses none before 4 s. Once a job is 2 s behind, its new reads wait in the lab. **From then on no order in the product can be in time**, so this scenario understates every remedy.

## Remedies

Half of `peak` offers about 29,000 reads a second. Four cases ran at once on an idle machine with 32 cores, each on cores of its own, three times. The first run on six cores lost much time to the host.
Cells have the per cent that was late or refused, and below it the thousands a second that were served at all. A reader is *swamped* for half a second after its runtime's shared queue held over 32 tasks.

| Remedy | Six cores | Five cores |
|---|---|---|
| None | 99; 96; 94<br>7; 19; 21 | 97; 96; 96<br>16; 18; 18 |
| News looks only at requests whose peers are in trouble | 99; 98; 95<br>8; 18; 22 | 97; 97; 96<br>16; 18; 17 |
| No wider windows for a starved reader or a stall | 99; 98; 96<br>7; 17; 19 | 98; 97; 97<br>15; 16; 17 |
| Nothing is sent while the tick is overdue | 99; 98; 96<br>6; 20; 22 | 97; 97; 97<br>18; 19; 19 |
| One request a lane while that queue is long | 98; 96; 97<br>14; 17; 16 | 98; 98; 97<br>13; 12; 14 |
| Swamped: a lane has 25 ms of requests, and at least two | 95; 92; 91<br>10; 13; 12 | 95; 95; 96<br>9; 8; 9 |
| One a lane while the queue is long, and old reads only trickle while swamped | 89; 80; 79<br>12; 17; 12 | 87; 89; 89<br>13; 12; 13 |
| Swamped: 32 requests for the whole client, old reads only trickle, and the cheaper news | 86; 72; 75<br>11; 16; 14 | 88; 89; 88<br>11; 11; 13 |

The last four cut the generator's own lateness at p99 from about a second to under 200 ms, which bears the cause out. The last also brings the waits for logged refills down to 2%.

**But the best has only 11 to 28% in time, and in the quiet runs serves 15 to 40% fewer reads in all.** One refused read loses a render, so that is no clear gain. It also rests on a figure of tokio's, which a program that spawns many reads from outside the runtime would raise too. We had no time to see what it costs a healthy reader.

The next thing to try is the last row with the lab's `give_up_ms` at 10 s. A read that waits must also cost less: in one crowded run, a reader that got only an eighth of its reads served still used as much processor time as one that got three eighths.

## Wrong guesses

| Guess | What showed |
|---|---|
| The wide windows of a starved reader feed the collapse | Without them as many are late |
| A late tick shows that the runtime is behind | Stopping for it left the generator 0.7 s late or more |
| A crowded machine will do for such trials | One build served 2,500 to 8,200 reads a second there |

A first series on the idle machine was void, as a mistake in the script put all four cases on the same cores.
