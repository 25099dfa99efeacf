# What a download does to the disk

A killed download must pay only for what is missing, and a crash must never leave wrong bytes under a
final name. Both seem to call for many syncs, and the target is the speed of curl, which makes none.

A download now syncs as it goes, for the sake of others on the disk: see [shared-disk.md](shared-disk.md).

## Checking instead of syncing

Blocks arrive out of order from several peers. A bitmap of finished blocks is right after a kill, but
after a power cut it can claim blocks that never reached the disk, unless each is synced first. So the
list beside the partial file holds each block's hash, and nothing is synced until the file is whole.
The next run rehashes what is there and fetches whatever does not match. A file of one block needs no
list, as its own hash serves.

## Variants

Commit 1b9a000 has them all behind `COUNTDOWN_TRY`. Seconds for `get` from one peer onto ext4, five
runs each, taking turns, on 32 cores at a load average of 85 to 100:

| Input | Variant | Least | Median | Most |
|---|---|---|---|---|
| 1 GiB | Start each block's write-back at once (`fadvise`) | 1.57 | 2.95 | 3.60 |
| | **One sync at the end** | 1.63 | 2.25 | 2.99 |
| | No sync (unsafe) | 1.60 | 2.10 | 3.00 |
| 2,000 x 32 KiB | **16 blocks in flight, a sync for each file** | 0.61 | 0.93 | 1.15 |
| | 64 in flight | 0.82 | 0.90 | 1.72 |
| | No `fallocate`, two files created at once instead of eight | 0.77 | 0.98 | 1.62 |
| | No sync (unsafe) | 0.33 | 0.85 | 1.62 |

The first version started write-back early, on the guess that the final sync would otherwise dominate.
It lost here and in an earlier set of three runs (medians 3.06 and 2.59), so it went. The ranges
overlap, and a slower disk might reverse the result. No variant for small files stood out from the
noise, so the one that loses fewest units to a kill stayed.

## Beside nginx

`scripts/time-downloads.sh` at 4dc0487, three runs, at a load average that fell from 165 to 60.
Milliseconds, as median (least to most):

| | curl from nginx over TLS | `get` (`ls` for names) | curl from the gateway |
|---|---|---|---|
| 2 GiB to disk | 4,910 (4,120 to 9,203) | 3,541 (2,879 to 5,027) | 3,390 (2,998 to 5,425) |
| 2,000 x 32 KiB | 590 (558 to 1,197) | 1,248 (1,218 to 1,855) | 1,540 (1,010 to 2,712) |
| 100,000 names | | 364 (228 to 405) | 233 (198 to 259) |

Only `get` syncs; curl followed by a sync took 5,977. An earlier set, with early write-back, had `get`
behind on the large file: 4,543 against 4,154. So it is level with curl within this noise. Small files
took twice as long as curl's; see below.

## What a kill costs

A unit is spent when a block is sent, so blocks in flight at a `kill -9` are lost, and a count of
exactly one pass could not finish. No protocol can prevent that without free repeats, which a hostile
holder would ask for too. So three smaller things:

- Ctrl-C and SIGTERM let the blocks in flight land, and lose nothing.
- A download keeps an eighth of its blocks in flight, from 4 to 16, rather than always 16.
- `--passes` adds that many reads, once. Under 32 blocks it adds none: 16 spare reads on a note of one
  block would be 17 passes sold as one. Such a download, or one killed twice, may need a top-up.

The first rule (05a3d18) went down to one block in flight, so that every kill was covered. A test then
showed that a download of 14 MiB used one peer of three.

The old test of a kill "at 60%" watched the file's size on disk. Room is reserved first, so it killed at
the start. It now counts the bytes written.

## Small files, and syncing again

Small files took twice curl's time, with a sync inside each of the 16 lanes. Now a lane is free once
its block is written, and up to 64 files wait for the disk outside. Commit 9d70947 has the variants
behind `COUNTDOWN_TRY`. Milliseconds on a quiet 32-core machine, ext4 with no journal, three rounds:

| Input | Variant | Rounds |
|---|---|---|
| 2,000 x 32 KiB | curl from nginx | 814, 792, 865 |
| | Files created in batches of 32, by two threads (*) | 667, 697, 700 |
| | The same by one thread | 499, 472, 493 |
| | Batches, and 16 waiting for the disk | 462, 461, 522 |
| | Batches, and no sync (unsafe) | 446, 423, 449 |
| | Batches, and one `syncfs` for each group of files | 371, 432, 374 |
| | **One at a time, by eight threads** | 369, 369, 408 |
| 2 GiB | curl from nginx | 7,751, 3,938, 3,674 |
| | A sync every 32 MiB (*) | 4,955, 4,689, 4,056 |
| | One sync at the end | 3,452, 3,838, 3,685 |
| | **Write-back started at once, and one sync** | 3,076, 4,070, 3,519 |
| | No sync (unsafe) | 3,403, 3,946, 3,346 |

(*) A flaw in the trial: these ran first, so they alone paid for the peer's first check of each file.

- We guessed that waking a thread for each file was the cost, and batched. It was no faster.
- `syncfs` looked best on a busy machine (359 against 665). Then we ran `dd` on the same disk: 10,838
  against 751, in one run each, as it waits for everybody's writes. A render node always has some.
- Early write-back, which lost above, came back. Its lead here is within the noise, but it also won
  three of four pairs on a busy disk (2,813 to 4,377; 2,366 to 2,957; 4,517 to 5,614; but 6,634 to 5,783).
- We blamed the disk for the large file. But `cat` to `/dev/null` took 2.1 s where `get` took 2.2 with
  no sync, and the peer used about 2.1 s of processor time. One connection is the limit, as it is for
  nginx. A second one to the same peer is untried.
- Timings of small files swung between 0.4 and 4 s until the script stopped deleting each copy. This
  ext4 skips recently freed inodes one by one, under the folder's lock.

## A full disk

Room is reserved before a file's first unit is spent. On a 20 MiB tmpfs, a download of 2,000 files
stopped after 640 with 641 units spent, one of them for the listing. With more room the second run
brought the total to 2,001. `tests/cli/full_disk.rs` does the like, at a receiver and at a grantor.
