# Links for a browser

[A later entry](crowds-and-seeks.md) replaces the figures for seeks and for 200 viewers at one instant, where nginx was timed unfairly here.

A client with a browser could not see a frame. The gateway listens only on loopback, its URL changes at each start, and all its readers are one device in the audit.

## A link is a grant with a secret

`link` grants to the portal's device, and then attaches the hash of a secret and a label. No rule of counting changed.

| Option | Verdict |
|---|---|
| One new command that grants and attaches | Not built. Five files of the ledger list the commands that issue, and each would have gained a case |
| Two commands, inside `Client::provisionally` | Chosen. A failure between them revokes the grant, by the rule that was there |
| A link is a device, with its key in the URL | Not built. Each link would need its own connections to peers, and a place among the devices for good |

A renewal hands the secret to the replacement. Otherwise the cure for a stuck window would break a URL that a client has in a mail.

## A wrong secret asks nobody

A new link must work at once, yet a guess must not reach a grantor. A portal that polled for its list of hashes would refuse a new link for up to an interval, or hold every guess that long.
So a secret has 128 random bits, and 64 bits of check digits under a key that the portal has registered. That key gives no access. A member who reads it can make the portal ask a grantor, which it could do itself.

The bounds on strangers are `Laggards` and `Throttle`, as for a peer. 4,000 TLS callers that each sent 30 KB of a request and stopped left 1,024 open.
The portal's peak memory went from 28 to 101 MiB, and a page took 27 ms while they were held (a debug build, on a busy machine).

It speaks only HTTP/1.1, so one bound on connections is also the bound on replies. It has only TLS 1.3, as the rest of the program has.

## One viewing in one pass

`scripts/time-portal.py BINARY passes` has Chromium 156 play a movie whose index is at its end. *Skips* goes to 25, 50, 40 and 75%, a second apart, and plays on. *Looks around* goes to 67, 33 and 83%, and then plays it all.
Each cell is the units for no seek, skips, and looks around, from one run on a busy machine.

| Movie | A grant's `--passes 1` | `no-store` (bf308670) | `private, no-cache` (c4024207) | A second run of that | A link's `--passes 1` |
|---|---|---|---|---|---|
| 5 MiB, 4 Mbit/s | 11 | 9, 8, 9 | 9, 11, 10 | 9, 10, 9 | 15 |
| 28 MiB, 8 Mbit/s | 59 | 32, 40, 71 | 32, 39, 39 | 33, 36, 42 | 79 |
| 113 MiB, 16 Mbit/s | 179 | 118, 177, 254 | 118, 128, 144 | 118, 148, 166 | 217 |
| 236 MiB, 50 Mbit/s | 302 | 244, 316, 555 | 240, 294, **493** | 242, 279, **524** | 381 |
| 354 MiB, 10 Mbit/s | 420 | 358, 236, 491 | 360, 198, 449 | 359, 192, 463 | 542 |

The first guess was that the portal's read-ahead would be the waste. So a range earns one block of it for each 16 that were taken, and a movie with no seek costs 4 to 8 units over its size.
But the test of seeks failed. The ranges in the debug log showed why: Chromium fetches about 20 s ahead after each seek, drops that at the next, and fetches it again when it gets there.

1. **The browser may keep a movie, and must ask before each use.** That question costs a unit, and a revoked link refuses it. It cut 254 units to 144 and 166. It helps less for larger movies: their ranges were asked for again, so Chromium seems to keep about 100 MB of a file.
2. **A link's pass is a third larger, by at most 256 reads.** That saves nothing. It pays for what is left. A grant's margin would not do, as it is given once however many passes there are.

Looking around in a movie of 50 Mbit/s still does not fit, and the manual says to allow two passes. Pacing replies by the bit rate was not built. The portal would have to parse movies, and a viewer who stays for 20 s fills the buffer anyway.

## Speed

Nothing was tuned after the first timing, which passed the target of half of nginx's rate. Six idle cores, one of them for the server, and no link-time optimisation. The two took turns, three times each.

| | nginx 1.22 | Portal |
|---|---|---|
| One curl, MB/s | 959, 916, 990 | 1,081, 981, 1,011 |
| Four curls | 1,011, 1,080, 904 | 1,056, 1,139, 1,105 |
| 200 viewers of 8 Mbit/s arrive within 5 s: the worst start, ms | 37, 23, 41 | 22, 34, 75 |
| Chromium beside them, click to playback: the median | | 30, 44, 38 |
| The worst of 227 such starts | | 100 |
| All 200 at one instant: the median | 667, 663, 544 | 265, 333, 369 |
| The worst | 1,339, 1,558, 1,164 | **353, 457, 469** |
| Peak memory, MiB | 70 | 254 |

Both cores were 92 to 100% busy in the downloads. The peer's work is on other cores, while nginx reads the file itself.
200 starts at one instant miss 200 ms. Each needs its first block, and one core takes 200 ms for 200 MiB before any handshake. A shorter first read would cost every request a unit more.

## What counts as delivered

The HTTP server does not say when a body has left, so the socket does: a reply is complete at the first flush after its last chunk. Parts are summed for each link, since a large download is often resumed.
Recording before the last byte was the other option. It would record files that never arrived, and put a commit in every download.

Each record waits in a file until the group has it, and has a random id, so a kill neither loses nor repeats it. The sums of parts were at first saved only at a clean stop. Now [each chunk is logged](bugs/killed-portal-forgets-parts.md).

## What the tests catch

Eight faults were planted together, and each failed its own test: no check digits, cached listings, replies that go on after a revocation, parts not saved at a stop, an outbox not read at a start,
HTML served as a page, a bare resume under a link that follows, and no bound on strangers.

By hand it also ran behind nginx with a path in its URL, and on a device that is an on-demand mirror. Safari, Firefox and a real phone were not tried.
