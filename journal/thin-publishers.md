# A farm behind a laptop

> What was left here is [mended](starved-mirror-tests.md): a pong now says that a full mirror is fetching.

With 727ece5, 20 nodes that followed 48 MiB from a laptop at 100 Mbit/s took 87 s, although the studio had a mirror. The mirror had nothing until its copy
was whole, so every node went to the laptop, which sent the version 21 times. At 20 Mbit/s, 8 mounts got EIO. rsync by way of the studio took 7.3 s.

The figures below are single runs of `time_twenty_nodes` in `tests/cli/on_demand/thin_link.rs`: network namespaces, a token bucket on the laptop's link, 20 mounts and 24 files of 2 MiB.
They use the test profile, on 32 shared cores under a load of 70 to 125. The link alone needs 4.2 s at 100 Mbit/s and 21 s at 20. *Scattered* nodes each start at another file.

## What was built

A mirror that fetches for its readers is most of the cure. Two holes were left.

**A slow fetch sent its readers to the slow link.** A read waited 4 s for its fetch and was then told "not here". Scattered nodes ask for all 48 MiB at once, so at 20 Mbit/s most
waits are longer. Now a fetch that lasts is reported as `Refusal::Fetching`, and the reader asks again unless it has a full mirror to try. A fetch fails after a second without
progress, so one that lasts is getting on. A mirror may lie about that, so the reader's patience ends after a minute.
A keep-alive frame would do the same, but needs a timer for each read in the peer's session. The refusal needs none, and lets the reader choose again.

**A full mirror fetched everything twice,** once for its copy and once for its readers.

| Option | Why not, or why |
|---|---|
| Readers wait for the copy | Its files are served only once all have come, so a reader of one frame waits for the whole version |
| Serve the copy a batch at a time | Each batch walks the changed folders again, which is quadratic in a first copy |
| The copy always goes through the cache | It doubles the writes of every first copy, and those writes are not paced by syncs |
| **The copy takes what the cache has. It adds to the cache only if the version has readers and fits** | Chosen. The cache is emptied of it when the copy is whole |

Only the last was built.

| Mirror | Mbit/s | Nodes | Both | Without `Fetching` | Without sharing the copy |
|---|---|---|---|---|---|
| On demand | 100 | In step | 4.4 s, sent 1.00 times | 4.9 s, 1.00 | |
| | | Scattered | 4.6 s, 1.00 | | |
| | 20 | In step | 21.2 s, 1.00 | | |
| | | Scattered | 21.9 s, 1.00 | | |
| Full | 100 | In step | 4.7 s, 1.08 | 5.3 s, 1.31 | 6.6 s, 1.27 |
| | | Scattered | 4.7 s, 1.00 | 6.1 s, 1.00 | 9.8 s, 1.77 |
| | 20 | In step | 21.5 s, 1.02 | Not done in 75 s | Not done in 75 s |
| | | Scattered | 21.7 s, 1.00 | | |

The last two columns ran side by side on a starved machine, so they overstate each gain. In them, 11 mounts got EIO without `Fetching`, and none with it.

With several on-demand mirrors, all fetch a file through the one that is chosen for it. That one kept its own readers' fetches apart from those of other mirrors,
which rules out a cycle, and so could fetch a piece twice. Now other mirrors may wait for any fetch whose route has only the publisher. Six mirrors took 6.6 s at 100 Mbit/s, and the laptop sent 1.00 times.

## A mirror that stalls

A reader leaves a peer that is silent for 70 ms, or that cannot reach the grantors. If the laptop was the only other peer, it took its reads there. The tables above are from before this was mended.

| The one mirror is paused for 300 ms | On demand, before | After | Full, before | After |
|---|---|---|---|---|
| 100 Mbit/s | 8.0 s, sent 1.83 times | 5.1 s, 1.00 | 6.5 s, 1.42 | 6.7 s, 1.42 |
| 20 Mbit/s | 30.2 s, 1.42 | 21.3 s, 1.00 | 43.1 s, 2.02 | 32.5 s, 1.42 |

On a starved machine mirrors stall all the time. With no pause at all, the laptop then sent up to 4.7 times, and in one run at 20 Mbit/s 10 mounts got EIO.

The first rule that we tried gained nothing (3.2 against 3.7 times, 1.8 against 1.5, and EIO in both): for a read's first second, it did not go to a publisher whose MiB had taken over 200 ms.
It had two likely faults. A read behind a slow fetch is older than a second when the stall comes. And the first wave does the harm, when no reader has timed the publisher.

The rule that stayed counts its second from the start of the trouble. It also spares an untimed publisher, if the mirror is one that fetches. It applies only to reads of over 64 KiB, and any other
mirror is still tried at once. The cost is that such a read waits a second when a share's only on-demand mirror hangs and its publisher is a fast server.

**What is left.** A full mirror's readers still turn to an untimed publisher at once, unless that mirror has said that it is fetching. One run with no pause so took 8.3 s, and the laptop sent 1.67 times.
Sparing every untimed publisher would mend that, but would slow the failover of a studio that has one server and one mirror.
