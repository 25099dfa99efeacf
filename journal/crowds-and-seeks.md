# Seeking in one pass, and 200 viewers at one instant

[The portal](links-for-a-browser.md) missed these two targets. The first is now met. The second is not.

## Seeks

The portal's debug log showed that Chromium takes 72 to 84 MiB of a movie of 50 Mbit/s within a second of a seek. Its cache should supply those bytes later.
But its source lets one entry's ranges take a tenth of the cache (`kMaxSparseDataSizeDivisor`). Even a cache of 2 GB did not help a movie of 236 MiB: 468 units, against 484.

| Option | Verdict |
|---|---|
| A still larger pass | Saves nothing, and the waste grows with each seek |
| Pace replies by the bit rate | Not built. It helps only a viewer who stays for a second or two |
| A service worker that stores blocks itself | Not built. It would have to bound and delete them, and would replay without asking |
| A service worker that gives each 24 MiB its own URL | Chosen. It has 20 lines and stores nothing. The browser still asks, and pays a unit, before each use |

`scripts/time-portal.py BINARY passes`, one run each, in units before → after:

| Movie | `--passes 1` | No seek | Skips | Three looks, then all | Twelve looks, then all |
|---|---|---|---|---|---|
| 5 MiB, 4 Mbit/s | 15 | 9 → 9 | 9 → 9 | 10 → 10 | 9 → 8 |
| 28 MiB, 8 Mbit/s | 79 | 32 → 33 | 35 → 35 | 37 → 52 | 43 → 43 |
| 113 MiB, 16 Mbit/s | 217 | 118 → 118 | 128 → 130 | 135 → 139 | 144 → 159 |
| 236 MiB, 50 Mbit/s | 381 | 242 → 241 | 286 → 251 | **478** → 258 | **1,054** → 297 |
| 354 MiB, 10 Mbit/s | 542 | 360 → 359 | 192 → 187 | 434 → 375 | **672** → 389 |

A movie that fitted the cache anyway cost up to 15 units more. Each stretch is a new request, so it costs a round trip and earns its read-ahead afresh. That was not timed on a long link.
Only Chromium's family registers the worker, since no other browser was tried. A movie's own URL, opened without the page, gains nothing.
The tests' Chromium now has a cache of 320 MB. With that, the old test of seeks fails without the worker.

## 200 viewers at one instant

**The first comparison flattered the portal.** A profile showed P-384 in its handshakes: this machine's OpenSSL prefers that curve, and is slow at it. With X25519, nginx's worst start fell from 930–1,309 ms to 626–799, and paced from 617–986 to 169–224.
The script's viewers now use that, and asyncio in place of threads, which by itself gained nothing. Two rounds of trials were judged with the wrong curve.

The worst of 200 starts in ms, in five bursts each, on twelve cores that ran nothing else. The rest of the machine was busy, and the spread is wide. nginx took turns with the unchanged portal.

| Server | One core | Four |
|---|---|---|
| nginx 1.22 | 651, 799, 762, 687, 626 | 284, 770, 316, 318, 292 |
| nginx, paced to twice the movie's rate after 256 KiB | 188, 220, 186, 169, 224 | 95, 97, 128, 94, 77 |
| **The portal** | 754, 400, 376, 411, 436 | 229, 291, 184, 207, 161 |
| 1. A first read of 256 KiB, while over 16 viewers are starting | 408, 529, 460, 416, 399 | |
| 2. Running replies pause for up to 200 ms, while over 16 are starting | 391, 601, 244, 440, 345 | |
| Both | 162, 324, 224, 441, 268 | |
| 3. One running reply sends in each round of the scheduler | 461, 362, 288, 387, 316 | |

The commit "Try a short first read and pauses for a crowd of viewers" has all three.

**The limit is the unit.** One unit buys 1 MiB, so 200 starts fetch, decrypt and verify 200 MiB, and send as much as the sockets take. At the portal's 1,000 MB/s that is 210 ms of a core before any handshake, and early viewers ask for more meanwhile.
The profile has no one hot spot: copies 18%, the cipher 13% and BLAKE3 13%. nginx only just meets the target on one core, when it is told the bit rate and moves a quarter of those bytes.

None was kept. Only 1 and 2 together gain much, and they met the target once in five. 1 makes a request cost a unit more depending on other viewers. With 2, any 17 silent strangers could slow every download.
