# One cache for a device

## The problem

A render node runs up to 32 jobs on the same shots, each under its own capability. At fd4c3a65, 32 jobs that read the same 240 MiB put 32 times that on the wire, and held 7.6 GiB between them.

A shared cache is easy, and would end the counting: a revoked job could read what its neighbour has fetched. So the safety came first.

## What is paid, and by whom

Each reader pays one unit at a peer for each block, under its own capability, exactly as before. If the device has the block, the reader asks for **one byte** of it. The peer cannot tell that from any other read, so the wire, the budget and the log of reads are unchanged.

The proof of that byte has the hashes of the block's two halves. They do two jobs.

- **They are the key.** The block is stored under AES-128 in counter mode, with a key derived from them. No listing shows them, and nor does the proof of another block, which stops one level higher.
- **They are the check.** The reader copies the file out, decrypts it, hashes it and compares the halves. The proof has tied those to its capability's root.

| Option | Why not, or why |
|---|---|
| A new request that pays and sends no bytes | It saves 1 KiB in a MiB, and touches the wire, the peer, both kinds of mirror and the scheduler. The reader needs a proof anyway |
| Plain files that the tools promise not to serve unpaid | A job runs as the same user, and could open them. To hide the folder takes namespaces for every job, and a killed node would keep a revoked job's plates |
| A local service that holds the blocks and checks each job | Not built. It needs a start, an end, an upgrade and a socket in every container, and each hit is copied twice. Its one advantage is that it can keep a job out, which the encryption does |
| **Encrypted files, whose keys come from the peer** | Kept |

## What is forgotten

Keys and hashes are only in the memory of the processes that have paid. A revocation drops them with the rest of that reader's cache, and so does a kill or a power cut. What stays on the disk is ciphertext that nobody on the device can open without a new unit.

### The purge

The goal was to delete such bytes within ten minutes. The first version did not, and a tester found them after 620 s. A farm mostly revokes a job after it has ended, when no reader is left to notice.

| Option | Why not, or why |
|---|---|
| Only running readers purge | An idle node keeps its last job's blocks for good |
| The last reader to end deletes all | Nothing lasts to the next job, and Python kills its gateways |
| A service that asks the grantors about each block's capabilities | It polls for as long as any grant lives, and keeps all while it is cut off |
| The local service that holds the blocks | Still not built. It would end only this bug of the tester's five. The others come from a disk that has a block's only copy, which a service would have too |
| **A block goes 8 to 9 minutes after its last reader, by a process that ends with the last block** | Kept. It needs no network and no list of capabilities. A reader that learns of its revocation deletes its blocks at once |

The price is that a node which pauses for ten minutes fetches its shot again, and that `strace -f` waits for that process. If a scheduler kills it with the job, the blocks stay until the device's next reader starts. No promise about access rests on it.

Two things are not hidden. Someone who knows a file already can tell that the device has read it. And a program that uses the device's key by itself can read two bytes across the end of a block, and so open two cached blocks for one unit. Such a program is the holder, and could have kept the plain bytes when they came.

## What a bad cache can do

| The cache | Costs |
|---|---|
| Is torn by a power cut, rotten, cut short, or has another block under the name | Time. A checksum and a tag are checked before the unit is spent. The hash could not do that, as it comes with the unit |
| Has another version's bytes | Time. One tag names the file's hash. Another names the version, for a first block, whose file is not known yet |
| Is forged, with a fitting checksum | One more unit for each block that was in flight. The process then stops looking there. No wrong byte is delivered |
| Is slow | Nothing. Blocks are written in the background, and skipped if too many wait |
| Hangs | 2 s once, and then it is passed by |
| Loses a block that a reader has paid for | Nothing, as the reader has the file open |
| Damages or hangs on one | A unit, out of the sixteenth. If that is used up, a read first waits until the disk has hung for a minute. Only a partly read block that outgrew the memory can then cost more |
| Has a neighbour that was stopped in the middle of a fetch | 2 s for those blocks |

## The layout

| Option | Why not, or why |
|---|---|
| One file of slots, found by hash | It is bounded by construction. But a neighbour's stream would overwrite a texture that a job has paid for, and `--passes` would run out. To pin slots takes thousands of locks on one inode, which Linux keeps in a list |
| A file for each block, pinned by a hard link in a folder for each process | A killed process leaves its links, and Python ends every gateway with SIGKILL |
| **A file for each block, pinned by keeping it open** | Kept. Past an eighth of its descriptors a reader copies blocks into one file of its own. With a file for each of those too, a limit of 4,096 allowed only 2 GiB |

Jobs that start together all miss together. The first takes a lock on one byte of a file, which ends with its process, and the others poll. A lock that waits could not be given up if its holder is stopped.

Each writer appends to that same file, and whoever finds that an eighth of the room was added deletes the oldest down to seven eighths. So the bound needs no lock and no index. The smallest `--disk-cache` among the processes wins at its own sweeps.

A block that was read to the end and is on the disk leaves the memory at once, if the kernel has it too or the sixteenth could pay for it again. If it is read again it comes back, for no unit.

## Figures

`scripts/bench node`, three runs each in turn, on 12 cores of a busy machine. The cache is empty at each start.

| | Release 0.7 | Now |
|---|---|---|
| 32 jobs hash the same 240 MiB: times those bytes on the wire | 32.1 | 1.05 |
| Their private memory, MiB | 7,828 | 769 (748 to 777) |
| Seconds | 5.66 (4.63 to 5.89) | 3.66 (3.62 to 3.94) |
| One job streams 2 GiB: seconds | 3.67 (3.11 to 4.22) | 3.63 (3.56 to 4.41) |
| Its memory, MiB | 264 | 27 |

On 32 idle cores the 32 jobs took 1.35 to 1.42 s. Each mount still has its own pages in the kernel's cache, which the kernel can drop.

The price is that a stream which nobody reads again is written to the disk once. To encrypt and sum it takes 4% of the mount's processor time, besides the kernel's write.

## What is left

- Parts of blocks are not shared, nor blocks under 32 KiB. Jobs that read a few tiles of each block, with an ample count, still fetch those each for itself.
- `cat`, `get` and the library's plain reads do not use the cache.
- The first block of a file that was not listed is fetched again in each new version.
- On a link so slow that a block waits over 2 s, jobs stop waiting for each other, and fetch as they did before.
- Forked Python workers share the bytes, but each still pays for a block.
- Listings are still kept for each capability. A page depends on the capability's paths, so only equal grants could share one.
- An independent tester got no wrong, unpaid or revoked byte out of it, with kills but with no real power cut.
