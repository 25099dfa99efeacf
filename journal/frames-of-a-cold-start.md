# What a cold start asks of the grantors

## The problem

When 2,000 jobs started together on [493 machines](the-full-size.md), 30% of the first 10 s of reads were late. We blamed handshakes and queries at the grantors, and above all readers that repeated questions with no back-off.

## The count

`scenarios/speed/cold-start.toml` starts 250 jobs on 100 cold mirrors. The commit "Try five changes for a crowd" counts the frames that grantors get. These are the first 6 s, in two runs before the changes and two after.
Its six cores were full, and 57 to 99% of the first 4 s of reads were late in every variant. So **it shows counts, and no gain in time**.

| Frame | To | Least needed | Before | After |
|---|---|---|---|---|
| Batches of refills | The leader | | 7,621; 4,533 | 6,923; 5,545 |
| A source asks whether a version may be fetched | The leader | 100 | 1,651; 1,027 | 552; 571 |
| Checks | All | | 1,675; 833 | 1,683; 1,663 |
| Pings | All | About 250 | 816; 1,182 | 1,177; 1,729 |
| Mirrors' routes, and all repeats | Followers | 250 to 750 | 728; 512 | 660; 656 |
| Hellos | Followers | 250 to 350 | 324; 334 | 378; 392 |
| Jobs' first routes | Followers | One each | 298; 272 | 303; 289 |
| Status | Followers | 0 | 6; 40 | 114; 177 |
| Probes of another grantor | Followers | 0 | 12; 7 | 41; 193 |

Pings, status and probes follow how starved a run was. They were higher in the runs after the changes, as were the waits, and four runs cannot tell whether that is chance.

**The suspect was wrong.** Repeated questions are at most 2% of the frames. A job makes about one connection and asks one question, which is the least.
Most of the rest comes from fetches. By arithmetic, a mirror at the full size meets about 220 sources. That is 88,000 pairs, each with a handshake and a first refill, against 6,000 lines for the jobs themselves.

## Two changes

**A source asked the leader once for each mirror**, with a rest of up to 50 ms between questions, though the answer depends only on the share and the version. An answer for one mirror now holds for the others for 2 s, and is renewed after one.
Alone, that gave 478 questions. It is still more than one a second, as mirrors that come before the first has its unit ask too.
The cost is that a mirror can begin to fetch a version for 2 s after its last capability has ended. It could have asked just before, and kept that answer. No count, revocation or appointment depends on this.
Keeping the answer for good would have let any later mirror fetch a version that nobody may read. Putting the root in a leaf's terms needs no clock, but covers only one version.

**A reader in trouble rests 32 times as long as the last answer was late**, up to 1.5 s, before it asks again for unchanged routes or for a sign of a majority. With answers 40 ms late, it asked 128 times a minute, and now fewer than 77. It showed no gain in the runs above, and stays because slowness must not add load.

## The limit

On 214 machines, `small-reads.toml` was played with counting switched off, before these changes. The median grantor's packets fell from 127,000 to 57,000 a second, and reads that waited for units from 60% to 4%. Late reads in the first 10 s fell only from 48% to 40%.
The servers were 74% busy and lost another 18% to their hosts. So there **the cold start is limited by the mirrors' processors**, as in [the known issue](bugs/cold-mirrors-fill-their-processors.md), and the grantors can give back only a sixth of it. A new job's p99 did not fall either. Both targets stay missed.

## Not built

| Option | Why |
|---|---|
| A mirror prefers a source that it is connected to | With two or three copies of a shot, we estimate a quarter fewer pairs. It is the next thing to try |
| The welcome shares a packet with the first answer | It saves one or two packets for each job |
| Fewer pings while answers are late | They are a tenth of the frames, but they are what finds a dead leader in 100 ms |
| Fewer round trips to a first file | `delegate` and `cat` need nine: TCP, TLS and a call, three times. [They take that](a-new-jobs-first-read.md), and 43 ms for two processes and two commits. It was not timed again |
