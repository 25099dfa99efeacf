# Block size: 1 KiB on the wire, 4 KiB in a peer's memory, 16 KiB on disk

A range is proven in whole blocks. Small blocks waste fewer bytes around an unaligned read, and 90% of reads are
under 32 KiB. But the block is also the piece that `share` hashes in one call, and BLAKE3 fills its 16 SIMD lanes only
from 16 KiB. We began with 4 KiB for both (c2db59b), and measured 1 and 16 KiB by changing the constant there.

All figures are from `crates/content/examples/measure.rs` on a 32-core AMD EPYC that was busy with other builds (load
average 29 to 56). Compare only within a table.

## One size for both

Unaligned reads of a 64 MiB file in memory, the proof of its path included; medians of 2,000.

| Block | Extra bytes a reply | Answer 4 KiB / 32 KiB / 1 MiB, µs | Verify the same, µs | Share 4 GiB on 4 cores, s |
|---|---|---|---|---|
| 1 KiB | 1,680 | 11.5 / 23.0 / 351 | 7.5 / 14.5 / 171 | 2.50, 2.14, 2.35 |
| 4 KiB | 4,690 | 9.3 / 16.5 / 253 | 6.0 / 10.2 / 138 | 0.70, 0.71, 0.82 |
| 16 KiB | 16,900 | 8.9 / 15.9 / 259 | 4.5 / 8.9 / 139 | 0.29, 0.29, 0.35 |
| `b3sum` | | | | 0.27, 0.22, 0.22 |

The siblings are only about 600 bytes of the extra at any size: the padding is what counts. Smaller blocks cost
*more* CPU, because a ragged edge breaks into several subtrees and each is a pass with most lanes empty. So 1 KiB
loses on everything but bytes. 16 KiB wins on CPU and sends five times the bytes for a 4 KiB read. The starting
choice of 4 KiB shared at a third of `b3sum`'s speed, against a target of 0.8.

## Two sizes (a204bf2)

The stored tree stops at 16 KiB. The peer reads the whole stored leaves at a range's edges and hashes the 4 KiB
siblings inside them itself. Replies are the same as with 4 KiB throughout.

| | 4 KiB throughout | Two sizes | `b3sum` |
|---|---|---|---|
| Share 4 GiB, 1 core, s | 2.90, 2.85, 2.99 | 1.27, 1.40, 1.22 | 0.98, 1.13, 1.19 |
| 4 cores | 1.11, 1.32, 1.13 | 0.56, 0.59, 0.67 | 0.64, 0.82, 0.60 |
| 32 cores | 0.66, 0.91, 0.78 | 0.36, 0.39, 0.35 | 0.82, 0.40, 0.41 |
| Answer 4 KiB from memory, µs | 10.1 | 13.7 | |
| Answer 4 KiB from 512 files of 2 MiB in the page cache, µs | 15.3, 15.3 | 16.6, 16.9 | |
| Stored tree, share of the file's size | 1.6% | 0.4% | |

`share`'s times include writing and syncing the trees. It runs at 0.89 of `b3sum`'s median speed on one core. The
leads on more cores are probably owed to the load: in the calmest minute `b3sum` took 0.22 s on 4 cores, and the 16 KiB
hashing that is now used took 0.29 s, which is 0.75. An idle machine has yet to settle whether the target is met.

The price is 1.3 to 5.5 µs on the peer for each small read (the worst is 8 KiB from memory), which is on the main job's path. We took it because it is
hashing, which a cache of verified blocks would remove, whereas nothing later would win back bytes on the wire or
the time to share. [serving.md](serving.md) has how it was removed.

## Three sizes (3b142d3, chosen)

A typical read carried 4,100 bytes of padding, a tenth of all its bytes, and a read of 1 KiB carried five times its size. The client hashed each ragged
edge as several subtrees, in 3.6 passes where 2.3 would do.

1 KiB lost above only because those passes were mostly empty. `blake3` can hash any run of chunks in one pass (`platform::Platform::hash_many`), and one chunk
takes 1.45 µs where sixteen take 1.61. The crate hides that interface, so its version is pinned, and `lanes.rs` tests it against the public one.
A proof is now checked a level at a time, which fills the lanes with parents too. Stored trees and stored pieces are as they were.

That leaves the peer, which needs the values of single blocks at a range's two edges.

| Option | Memory for a leaf of 16 KiB that reads cut | Peers' time in a typical hop | |
|---|---|---|---|
| Remember every block and its print | 1,340 B; the peer's 128 MiB would cover 1.5 GiB | -3% | A prototype, not kept |
| Remember sectors of 4 KiB, and hash the two outermost again | 380 B as before, which covers 5.4 GiB | 0, +3, -1% | Chosen |
| Remember only leaves, and hash the two outermost again | 84 B | By estimate 3 µs more than the last | Not built |

A peer that outgrows its memory must hash whole leaves again, which costs more than those 4 points. An on-demand mirror of 6 GiB would need 540 MB in place of 160.

The old and new builds ran at once on the same cores, at a load average of 70 to 85. Changes are of processor time for a read.

| `countdown-lab bench` | Reader | Peer | Reply bytes for each useful one |
|---|---|---|---|
| `hop --typical` | -10, -5, -9% | 0, +3, -1% | |
| `hop`, of 1 KiB | -7, -9, -12% | +3, +3, 0% | |
| `serve --typical`, with many first touches | -8, -19% | -7, -10% | 1.128 to 1.046 |
| `serve --size 1024 --unaligned` (one pair) | -11% | -13% | 5.56 to 2.61, with many proofs of entries |
| `serve --typical --cache-mib 2048`, a mirror's hits | -13, -12% | +5, +3% | 1.127 to 1.046 |

So on loopback a peer that has seen its files pays a little for the edges. A real link also spares it two packets of 1,500 bytes for each read.
First touches gain, as a cut leaf takes one pass instead of four, and is not hashed again when it is later read whole.

**A wrong guess:** that both edges would share one pass. The lanes of a pass must have consecutive chunk numbers, so only ranges within 16 KiB do.
