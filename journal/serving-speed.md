# Serving faster: segments, prints and cache misses

## The problem

One core served 1.1 times nginx's rate at 64 KiB and 1 MiB, against a target of 1.5, and [serving.md](serving.md) had found no way
round it. The hosts turned out to be of two kinds, which may explain much of what we had called noise. The *new* one is an EPYC of
family 26, with AVX-512. The *old* one is of family 25, without it, and about half as fast. Profiles of `bench serve` on the new one, at 582f176:

| Share of the core | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| `writev`, with the receiver's TCP | | 36% | 51% |
| Copying from the page cache | 12% | 10% | 8% |
| TLS's AES-GCM | 5% | 10% | 11% |
| Prints (GHASH) | 4% | 9% | 10% |
| Fetching the proof's hashes | 11% | 2% | |

Two runs of one binary differed by up to 4%, and by more from minute to minute. So to compare settings, a scratch build changed them
every 250 ms within one run and counted bytes for each. That shows a difference of 3% in 15 s.

## What was tried

### The size of a write (53f368e)

At 1 MiB, `tcp_write_xmit` took 34% of the core against 22% at 64 KiB, and timer interrupts another 6%. Both hosts use BBR, which paces
segments with a timer. Median MB/s:

| Bytes encrypted for one write | 32,768 | 65,000 | 130,000 | 131,072 | 195,000 | 260,000 | 256 KiB, as before |
|---|---|---|---|---|---|---|---|
| 1 MiB reads, new host | 2,517 | 3,135 | 3,162 | | | | 2,485 |
| Again | | | 2,779 | 2,066 | 2,600 | | 2,260 |
| Old host | | 1,294 | 1,316 | | 1,305 | 1,206 | 1,122 |

A power of two is the worst choice. With TLS's 22 bytes a record it spills a sliver into one more 64 KiB segment, and 131,072
bytes a write were a quarter slower than 130,000. We write 130,000 bytes. Reads of 64 KiB would do 3 to 4% better with 260,000, but those of 1 MiB lose 8%.
All of this is on loopback; a real network card was not measured.

Every flush also ends in a short segment. On the old host at 64 KiB:

| Flush after 128 KiB, as before | Send only whole writes, and keep the rest for the next | Flush after 512 KiB |
|---|---|---|
| 986 | 1,078 | 1,079 |

The last is only a constant, while the second would have to track where each unit's reply ends.

### Prints (876e82b, eac4ca9)

Best of 200 on cached data, in ns for 4 KiB and 16 KiB. The last two rows are the same processor with features masked.

| | GMAC | AEGIS-128L MAC | AEGIS-128X2 MAC | AEGIS-128X4 MAC |
|---|---|---|---|---|
| AVX-512 | 203; 584 | 221; 802 | 131; 420 | 76; 195 |
| Vector AES with AVX2 | 416; 1,524 | | | 157; 436 |
| AES-NI only | 416; 1,529 | | | 261; 736 |

With AEGIS-128X4, 64 KiB went from 32,601, 31,973 and 33,204 reads a second to 37,799, 38,396 and 37,661. There was no gain that we could see
at 4 KiB. The price is a C library, and a different kind of assurance: GMAC's bound was proven, while AEGIS's 128 bits rest on
cryptanalysis, as BLAKE3's do. Its key and tags never leave the process, and the holder verifies with BLAKE3 anyway.

A leaf that is read whole now has one print in place of four, and the hashes inside it are kept only once a read cuts it. That is
0.5% of such bytes in memory instead of 2.4%.

### The proof's cache misses (f6f98bd)

A 4 KiB read needs nine hashes and a print from a table far larger than the processor's cache. Touching all their lines first, by
arithmetic alone, lets the misses overlap. Thousand reads a second in four alternate pairs: 212 to 256, 222 to 236, 235 to 251, 249 to 266.

### AES-GCM on the old host (2a2237f)

There encryption was 25% of the core at 64 KiB and 33% at 1 MiB, because aws-lc uses vector AES only with AVX-512. ring uses it with AVX2.
For a 16 KiB record:

| | aws-lc | ring |
|---|---|---|
| With AVX-512 | 709 ns | 1,495 |
| With it masked | 2,818 | 1,491 |

rustls has the same cipher suite from both, so a process picks by its processor. Readers gain the same in decrypting.

### Not built

| Idea | Why not |
|---|---|
| Kernel TLS | The kernel here has none, so it could not be measured |
| rustls's unbuffered API | In 0.23 it still encrypts into a new vector, and then copies that out: one copy more to send, one fewer to receive |
| Not zeroing a reply before the file is read into it | 2 to 3%. A read that does not wait needs initialised memory in safe Rust, so every source would need a new kind of buffer |
| A cache of hot bytes | [Built before](serving.md). With prints at 3% of the core it has even less to save |
| Asking less often whether a file was removed | 1 to 2%, and it is a check |

## Result

`countdown-lab bench serve --size BYTES --server-cores 0 --cores 1-10` on the new host, beside other work (load average about 20). Old,
new and nginx ran in turn; nginx's figure is the better of wrk and h2load. The new code is 2a2237f, which also has changes to refills.

| Size | Before (5705e05) | After | nginx | Over nginx |
|---|---|---|---|---|
| 4 KiB | 245,391; 229,962; 249,320 | 274,021; 261,694; 278,550 | 113,180; 113,077; 114,336 | 2.42; 2.31; 2.44 |
| 64 KiB | 33,564; 32,557; 34,749 | 39,149; 38,554; 38,815 | 26,083; 26,115; 26,775 | 1.50; 1.48; 1.45 |
| 1 MiB | 2,197; 2,362; 2,335 | 3,204; 3,348; 3,388 | 1,693; 1,692; 1,709 | 1.89; 1.98; 1.98 |

The same with `--cores 1-13` on the old host, otherwise idle. nginx's figures are those taken beside the new code.

| Size | Before (582f176) | After | nginx | Over nginx |
|---|---|---|---|---|
| 4 KiB | 81,458; 94,045; 90,342 | 96,745; 123,674; 111,878 | 55,859; 57,323; 48,218 | 1.73; 2.16; 2.32 |
| 64 KiB | 11,315; 11,991; 12,054 | 15,747; 16,548; 16,533 | 11,627; 11,298; 11,594 | 1.35; 1.46; 1.43 |
| 1 MiB | 934; 982; 925 | 1,372; 1,490; 1,334 | 775; 787; 746 | 1.77; 1.89; 1.79 |
| 4 KiB on 4 cores | 365,376; 399,981; 382,537 | 507,762; 509,470; 465,510 | | |
| 64 KiB on 4 cores | 45,829; 46,673; 41,618 | 71,199; 64,793; 69,082 | | |

4 KiB is borderline on the old host: the median of ours over the median of all six runs of nginx is 1.96.
64 KiB misses on both. Of what is left there on the new host, the kernel is 55%, AES-GCM 12%, rustls's copy and the zeroing 5%, and the refills' thread 4.5%.

On the new host, four cores at 4 KiB, in alternate runs of 3 s, made 3.62, 3.69 and 3.86 times one core's rate. Three other runs, set against the first table, make only 3.1 to 3.4.

Typical bursts (`--rate 20000`) gained little. A read took 25.4, 25.5 and 26.6 µs of the peer before, and 23.4, 25.1 and 25.7 after. The
reader takes about 31 either way: a quarter is BLAKE3, and an eighth is the three copies that rustls's interface needs.

## Wrong guesses

- **That the kernel's half at 1 MiB could not be moved.** The earlier trials made writes larger, and none made them fit the segments.
- **That building the proof right after the first lookup would overlap their misses.** The walk down the tree between them is too long for
  the processor to see past: the two still took 6% each.
- **That a lone burst would be dominated by wake-ups and system calls.** A typical read averages about 35 KB, so bytes dominate there too:
  `writev` is 36%, and polling and receiving together 7%.

## At `238ee08`

[The current runs](performance-before-advances.md#reads-from-one-server) call the new host fast and the old one slow. They leave 4 KiB, 64 KiB and four cores each
within the noise of its target, except that 64 KiB is short on the old host. The sections above have what was tried. One profile of each at 4 KiB
on the new host (`perf record -g`, 2 s):

| Share of the server's cores | One core | Four |
|---|---|---|
| The kernel, without idling | 55% | 49% |
| Idle | | 5% |
| Copying from the page cache | 13% | 9% |
| Fetching the proof's hashes | 8% | 7% |
| TLS's AES-GCM | 5% | 4% |
| `get` in the shared caches | 1.6% | 4.8% |
| The kernel's lookups of files and pages | 4.3% | 6.5% |

In those two runs a read cost 3.7 µs on one core and 4.4 on four, which made only 3.2 times the rate. A trial run without the profiler made 3.35 times.
The last two rows are what [threading.md](threading.md) found too.
