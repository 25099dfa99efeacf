# Working a read toward its roofline

## The problem

On real machines the processors give out first. At 727ece5 a typical read cost 3.4 times its *floor*, at both ends. The floor is a bare server and reader that only
`pread`, take a print, encrypt in place, use TCP and hash with full lanes. On-demand mirrors were new, would serve nearly all reads, and had not been timed.

The gains below are changes of processor time for a read. The old and new builds ran at once on the same cores, at a load average of 40 to 120 on 32 cores, and each
figure is one such pair. *Hits* is `countdown-lab bench serve --typical --cache-mib 2048`, and *misses* is the same with `--cache-mib 64 --depth 1`.

## What gained

| Change | Gain | Why |
|---|---|---|
| Blocks of 1 KiB, hashed 16 a pass (3b142d3) | Readers -5 to -19%, and 7% fewer bytes. Peers -13 to +5% | [Block size](block-size.md) has the runs |
| A mirror writes its cache up to 2 MiB at a time (4a1525e) | Hits -11, -10%. Misses -12, -10% | See below |
| A mirror keeps 32 MiB of the entries' proofs that it has checked (038a5d8) | Hits -9, -9% | A holder's first read of a file cost a `pread` and a dozen hashes. Most of this benchmark's reads are such, so a reader that stays in one file gains nothing |
| A piece's siblings are found by its number (9166ace) | Not timed by itself. The search was about 1% of the profile | It also takes a fifth off their memory |

The profile of hits had 6% in the kernel's search of the page cache, and the cache's own thread took 41% of a miss. Each piece was two unaligned writes, so the kernel
kept it in small pages. A script that wrote 4,096 pieces to ext4 on Linux 7.3 showed what larger writes would do. These are µs, in three runs.

| Pieces in a write | Writing a piece | Deleting it | Reading 20 KiB |
|---|---|---|---|
| One, with its head apart | 39, 35, 33 | 11, 11, 11 | 5.9, 5.2, 5.2 |
| One | 31, 38, 32 | 11, 15, 15 | 5.1, 6.9, 6.7 |
| 4 | 20, 26, 26 | 7, 8, 9 | 3.9, 5.5, 5.7 |
| 16 | 15, 17, 20 | 5, 5, 6 | 3.2, 3.5, 4.7 |

So pieces now gather for up to 100 ms, and are served from memory meanwhile. A kill loses that much more, which is fetched again. A file system without large pages will gain less.

## What lost: rustls's unbuffered interface (1e46291, reverted)

Copies were 12% of a reader's time. We replaced `tokio-rustls` by about 400 lines that gave rustls the socket's bytes in place.

| `countdown-lab bench` | Reader | Peer |
|---|---|---|
| `hop --typical` | +1, -3, -6% | +1, -1, -6% |
| `hop`, of 1 KiB | -3, -2% | 0, -3% |
| `serve --size 65536 --unaligned` | -3, -2% | +6, +5% |

In rustls 0.23 that interface still copies each opened record into a new buffer. It also seals each record in a new buffer and then copies that out, which the buffered one does not.
So the reader saves one copy, the peer pays one, and we would own the handshake's loop. A prototype with a record layer of our own gained 7% at both ends, but TLS stays in its library.
Try again when rustls opens and seals in place.

**A wrong guess:** that a copy fewer would take a third off the reader's copying. It took a fifth. The last copy probably costs most, as its target is not in the processor's cache.

## All of it, on a machine of its own

727ece5 and 2239a1f ran in turn, three times. The later commit also has resting units, the readers' score and the new link to the leader.

These are runs of `countdown-lab bench` for 4 to 15 s, with the peer on one core. `--rate` gives it two, and `hop` shares four. Times are processor µs for a read.
*Hits* is `serve --typical --depth 1 --cache-mib 2048`, and *misses* is the same with 64, where 95% miss. nginx 1.22 is `scripts/time-nginx.py` with `--typical` and
the same cache: `proxy_cache` with `slice` over TLS. All its reads miss in that case.

| Command | Figure | Runs | Beside it | Target |
|---|---|---|---|---|
| `serve --typical` | Reply bytes for each useful one | 1.046, 1.045, 1.046 | TLS and the request add about 0.004 | 1.05: met, with no margin |
| `serve --size 1024 --unaligned` | | 2.38, 2.38, 2.39 | They add about 0.09 | 2.5: met |
| `serve --size 4096` | Thousands of reads a second | 120, 115, 129 | 727ece5 119, 100, 109 | |
| `serve --size 65536` | | 14.4, 13.2, 14.7 | 727ece5 16.3, 16.4, 14.5 | |
| `serve --typical` | | 23, 20, 18 | | |
| Hits | | 18.7, 21.2, 18.6 | nginx 9.1, 8.0, 9.3; with `--slice 1m` 8.6, 10.5, 11.5 | Twice nginx: met with our 64 KiB, **missed** in one with 1 MiB |
| Misses, on a busy machine with ext4 | | 2.8, 2.4, 2.1 | nginx 0.5, 0.4, 0.1 | Met |
| Misses, on a busy machine with tmpfs | | 1.7, 2.7, 2.3 | nginx 0.4, 1.3, 1.8 | **Missed** in one |
| `hop --typical` | Time at the client; at the peers | 47, 51, 49; 52, 57, 56 | 727ece5 48, 46, 40; 52, 48, 42 | |
| | The same, as multiples of the floor | 1.8, 2.0, 2.2; 2.0, 2.2, 2.4 | 727ece5 2.2, 1.6, 1.8; 2.2, 1.9, 1.9 | 2.5: **not shown** |
| `serve --rate 2300` | Time at the peer | 102, 104, 110 | 727ece5 130, 136, 127 | |

The floor took 22 to 29 µs on this host, and under 10 on a calm one, where 727ece5 took 3.4 times the floor.
So these multiples say little about a calm machine, and `hop` is no cheaper than in 727ece5.

- **`hop --typical` gained nothing.** The client took 47, 51 and 49 µs against 48, 46 and 40, and the peers 52, 57 and 56 against 52, 48 and 42. At 1 KiB the peers took 20, 28 and 25 against 20, 19 and 20.
  Side by side on the busy machine, 038a5d8 cost both ends 9 and 2% more than 3b142d3, between which the library's read path did not change. We did not trace that to a commit.
- **The target of 2.5 times the floor was not shown.** Both commits were under it there, as the floor itself took 22 to 29 µs where a calm machine takes 8 to 10. The floor's program is not in the repository.
- Reads of 64 KiB took 69, 76 and 68 µs at the peer against 61, 61 and 69. Side by side the two builds did not differ that way (-5 and 0%), so it may be noise.
- **The first comparison of misses was wrong.** nginx made 2,300 to 4,100 reads a second against our 2,900 to 3,300, but it fetched only 0.5 to 0.7 slices for a read, where a miss needs 1.6.
  It looks at its cache's size every 10 s, and had outgrown it. With every read a miss, on the busy machine, a read cost it 1,525, 767 and 564 µs on tmpfs against our 432, 368 and 387,
  and 1,757, 2,279 and 4,130 on ext4 against 358, 406 and 427.

## Not built

| Idea | Most that it could gain, by the profile | Why not |
|---|---|---|
| Reading a file into a buffer that is not zeroed | 2% of a peer | `preadv2` into spare room needs `unsafe`, and some of that cost would move to the kernel's copy |
| Reading a range's first sector apart, so that the rest need not move down | 1.5% of a peer | Prints and first touches need whole sectors and leaves in one buffer |
| Keeping a fetched piece in its frame instead of copying it | 2% of a miss | The piece would hold all of the frame's buffer, which the cache's limit on memory cannot see |
