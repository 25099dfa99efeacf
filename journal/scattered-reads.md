# Scattered reads, and what the tools cost

At 727ece5 the mount and the gateway fetched 1 MiB for every miss. A random 16 KiB read put 50 bytes on the wire for each useful one. And tiles of a
512 MiB texture used up `--passes 2` after 1,982 reads, because the 256 MiB of memory kept losing blocks that were paid for.

The two pull apart. A unit pays for one range of any length up to 1 MiB, so fetching only the tile would cost 10,000 units where the count has 1,090.

Figures are from `scripts/time-readers.py` with release builds, on loopback and tmpfs, on 32 shared cores at a load of 40 to 100. The binaries took turns.
Bytes and units repeat within a few. Times are the reader's processor time, and are uncertain by a fifth or more.

## Parts and the disk (16bf0bf)

Wire bytes for each useful one, and units, through the mount. The gateway gave the same within 0.1 and four units, where it was run (the first and last column).

| Tiles of 16 KiB | 727ece5 | Parts alone (`--disk-cache 0`) | Parts and disk |
|---|---|---|---|
| 1,000 of 1 GiB, with a million units | 51.7; 807 | 1.1; 1,001 | 1.1; 1,001 |
| 16,000 of 1 GiB, with a million units | 48.4; 12,092 | 2.4; 14,979 | 2.4; 14,672 |
| 10,000 of 512 MiB, `--passes 2` | Refused after 1,982 | Refused after 1,908 | 3.3; 580 |
| 1,000 of 512 MiB, `--passes 2` | 38.3; 597 | 35.8; 625 | **28.3**; 508 |

So parts save the bytes when the count is ample, and the disk saves the units when it is not. A tile of the second row took 707 µs before, and 202 after.

**The last row misses the target of 5.** A reader with two units for each block cannot know whether 1,000 tiles will come or 10,000, and must be able to finish either.
We chose the finished render over the bytes.

| How much to spend on parts | Why not, or why |
|---|---|
| One part, and the whole block at its second miss | It fits `--passes 2` exactly, with no knowledge of the count. By a Poisson model it takes 19 bytes for each useful one at two tiles a block, however large the count. And `--passes 1` would fail |
| Half of the count | `--passes 2` fits once. A count that was sized for two runs, or for one, would run out |
| All that the count has beyond a pass | Exact, but a holder learns the size of a pass only by listing its whole scope |
| Let `--passes` add units for parts | Every grant would allow more than it says, for the sake of a few readers |
| **A sixteenth of the count** | Kept. Up to a pass of 1 GiB that is about the 64 units which `--passes` adds anyway. Beyond it, `--passes 1` can run out only if scattered reads touch over 15/16 of the scope's blocks |

Only the last was built. The whole block comes after 16 parts because the worst case is then 80 tiles' bytes for 17 tiles, just under 5.

A file's first block stays whole. The mount's look-up cannot know what will be read, and a whole file must cost a unit a MiB. So a job that reads one tile from each of many large files gains nothing.

| What goes to the disk | Why not, or why |
|---|---|
| Nothing, with a larger memory | The next texture is larger again |
| Every block, kept across mounts | Each stream would be written to disk, and a revoked job's plates would stay there after a crash |
| **A block that leaves the memory with some of it unread, in a file with no name** | Kept. A stream writes nothing. The hashes stay in memory, so a read from the disk checks 16 KiB and needs no proof |

A mirror's cache keeps replies with their proofs, since it must pass those on. A reader has no use for them, so the two share no code.

## Page faults

glibc gave the memory of a freed block back to the kernel, and the next block faulted it in again. Each setting was tried through `GLIBC_TUNABLES` on one
binary. Medians of five, in µs and page faults for each MiB of 1 GiB:

| | As it was | Keep freed memory | The same, with one heap (`arena_max=1`) | The same, with four threads |
|---|---|---|---|---|
| `cat` | 1,417; 140 | **827**; 9 | 772; 3 | 818; 7 |
| `get` | 2,690; 125 | **2,200**; 8 | 2,200; 3 | 2,219; 6 |
| The gateway | 1,914; 169 | **1,592**; 109 | 1,523; 67 | 1,523; 85 |
| The mount | 1,758; 112 | **1,719**; 108 | 1,592; 67 | 1,582; 87 |
| `get` of 32 KiB files | 10,927; 17 | 11,404; 17 | 12,481; 7 | 10,944; 12 |
| The mount, 8 readers of such files | 10,898; 97 | 11,104; 102 | 13,379; 61 | |

We keep freed memory in those four commands. One heap is a little better for a stream, and 10 to 20% worse for small files, whose threads then share its lock.
Fewer threads gain no more than the noise, and would cap a fast link.

Against 727ece5, the finished build took 909 µs for 1,347 in `cat`, 2,361 for 2,676 in `get`, 1,475 for 1,582 in the gateway, and 1,758 for 1,602 in the mount. The last two are within the spread of their runs.
Those are medians of five, from `scripts/time-readers.py streams`. The new build's ranges were 852 to 950, 2,020 to 2,448, 1,172 to 1,689 and 1,553 to 1,865.

**The mount gains nothing, and we had guessed that it would.** Its faults are the first filling of its cache: 64 a MiB in this run, and more because each thread's heap fills separately.
It could drop a block once the kernel has all of it. That was not built: it saves about 0.2 s once in a mount's life, and a reader would pay again whenever the kernel dropped its pages.

With faults gone, a profile of `cat` has BLAKE3 at 21%, wake-ups at 18%, and copies in user space and AES-GCM at 11% each. The mount adds the kernel's copy into its page cache, at 18%.
