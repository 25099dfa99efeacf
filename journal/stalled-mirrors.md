# What a mirror tells a reader about a miss

A mirror that could not get some bytes held reads that other peers would have served: for a second if it was cut off, for 4 s behind its own stuck copy, for 7 to 13 s
among other mirrors in the same plight, and for 25 s behind a thin link. Each earlier cure had been dropped because it [swamped a laptop](thin-publishers.md) or
refused a reader that reaches only the mirror.

The common cause was that the reader had to guess two facts which other devices know.

| Fact | Who knows it | How it is now told |
|---|---|---|
| Whether any source answers the mirror | The mirror, from its own connections | It refuses the read as `NoPeer`, which is not final, and goes on fetching. `Fetching` now means that a source answers |
| Whether the publisher's link has room | The publisher, from how fast its replies leave | The reader marks its request as optional, and the publisher may decline it |

## Options

| Option | Why not, or why |
|---|---|
| A notice that leaves the request open, while the reader also asks elsewhere | Both may serve it, so a count that is exactly enough would run out with no fault. Not built |
| A shorter limit on the fetch | [Tried before](bugs/cut-off-mirror-holds-miss.md). It is final, and it throws away the bytes on their way |
| Each reader times the publisher, by a long read or a padded ping | That grows with the readers, and is the load that a laptop cannot bear. Not built |
| The mirror sends one reader ahead as a scout | It never learns how the scout fared, and every new process must learn again. Not built |
| **The publisher paces optional reads** | Chosen. One reply tells it, whatever the number of readers |

The publisher takes one long optional read at first, and then as many at once as would leave in 50 ms. If not even one would, it rests for 16 times as long as that one took.
A reader on a thin link of its own can so make a fast publisher rest for up to 30 s. Others then wait 3 s for a stalled mirror.

## Wrong turns

- **Saying "no source" before readers could make a read optional.** A link of 10 Mbit/s that drops packets is silent while TCP sends them again, and the mirror took that for a cut.
  `a_slow_laptop_sends_a_version_once_and_no_mount_fails` failed in 4 runs of 6, with up to 1.9 times the bytes.
- **Waiting 400 ms before saying it.** That test still failed in 2 runs of 16, and in none with release 0.5. A log showed a silence of over 440 ms. No such limit is safe, so a false alarm had to be made harmless.
- **Saying "still fetching" after 1 s.** A fetch that gets nothing fails after 1 s too. The read was told to wait just before each failure, and began a new fetch: `cat` was still waiting after 20 s.
  It is now said after 2 s, and only while a source answers.

## Results

Single runs of each bug's script, on a busy machine. The earlier column is release 0.5.

| Case | Before | After |
|---|---|---|
| The mirror is cut off, five reads | 1.03 to 1.07 s each | 0.06 to 0.15 s |
| The mirror has 40 KB/s, 1 MB | 25 s | 0.2 s, probably as so slow a link also looks silent. The client's test, where it does not, allows 4.5 s |
| A full mirror's own copy is stuck | 4.01 s | 0.03 s, and 0.44 at a load of 300 |
| Four full mirrors have lost the publisher, three reads | Refused after 13.0 s; 7.0; 7.0 | 2.07 s at a load of 300; 0.04; 0.04 |

## What is left

- A read of at most 256 KiB is not offered, as its reply fits the socket's buffer and tells the publisher nothing. It still waits for a slow fetch if there is no full mirror.
  `scripts/known-bugs/sharing/short-read-waits-for-slow-fetch.py` shows that only if the link trickles evenly. At 25 kB/s, a read of 200 kB waited 9 to 25 s with steps of 128 bytes, though not at every try. With steps of 4 KiB it took 0.2 s.
- [A stalled mirror](bugs/stalled-mirror-fetches-twice.md) still makes the publisher send some bytes twice.
