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
| A mirror keeps 32 MiB of the entries' proofs that it has checked (038a5d8) | Hits -9, -9% | A holder's first read of a file cost a `pread` and a dozen hashes. Half of this benchmark's reads are such, so a reader that stays in one file gains nothing |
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

## Not built

| Idea | Most that it could gain, by the profile | Why not |
|---|---|---|
| Reading a file into a buffer that is not zeroed | 2% of a peer | `preadv2` into spare room needs `unsafe`, and some of that cost would move to the kernel's copy |
| Reading a range's first sector apart, so that the rest need not move down | 1.5% of a peer | Prints and first touches need whole sectors and leaves in one buffer |
| Keeping a fetched piece in its frame instead of copying it | 2% of a miss | The piece would hold all of the frame's buffer, which the cache's limit on memory cannot see |
