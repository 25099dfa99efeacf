# A home that hangs

## The problem

A farm's homes are often on a NAS. With a reader's home behind a stopped `bindfs`, a mount's reads [never ended, and its cached bytes outlasted a revocation](bugs/stalled-home-keeps-revoked-bytes.md). The report blamed the mount's log of dates. A search for every use of the home found nine more.

| What | Where it waited | If the disk fails, as it always could |
|---|---|---|
| The group's position, leader and members | In the task of the link, at every reply. On a peer that is the thread of refills | It is not stored |
| Grantors' further addresses, host names | At each dial | The last that were read stand |
| The device's newest version | At each call of a following capability, under its lock | The process goes by what it hears itself |
| The count of stakes | Under the lock of the block cache | Less is read ahead |
| The disk cache of blocks | `statfs` and `close` under that lock; reads and writes with no limit | The block is fetched again |
| The disk cache of listings | With no limit, also before a refusal | The page is fetched again |
| The mount's dates | Under a lock that every call takes | They stay in memory |
| The gateway's record of parts | At each GET, with no limit | Plain ranges are refused |
| An on-demand mirror's own library | At each failed fetch, such as a folder's. The reader was told for 60 s that the fetch went on | The reader turns to a full copy |

The last column gave the rule: **a disk that hangs counts as one that fails.** No caller needed a new way out. [A tester](testing-homes-that-stall.md) then took the rule back for bare ranges, for the disk's free space and for the mount's first records.

## Options

| Option | Result |
|---|---|
| Mend only the mount's log | Not built. The link would still stop at its next reply, and with it all news of the revocation |
| Keep these files in the runtime folder | Not built. Containers that share a home have their own `/dev/shm`, and the dates must outlast a boot |
| Wait only on network disks | Not built. A frozen or failing local disk hangs too |
| Make each use asynchronous | Not built. `fixed_now`, the stakes and the dates are used under locks, in code that cannot wait |
| **Hand each use to a thread, and wait a bounded time once** | Kept: `host/src/errands.rs`, and `patience.rs` for the caches |

Three uses were too frequent for a change of thread.

- The newest version is a file's length. `statx` with `AT_STATX_DONT_SYNC` gives what this kernel knows of it, and asks no server. That includes every write from this machine. A write from another machine shows once the kernel has refreshed the attributes.
- Each call moves a time of use in the mount's dates. The thread is woken for them before the call is answered, and is not waited for. So a mount that is killed can lose the records of its last moment, as a power cut always could those of its last half minute. A first version waited for each name's first record. That made the first read of a small file take 479 to 679 µs of processor time, for 427 to 546.
- The group's position was stored at every reply. It now is only if it has risen.

## The limits

An errand has 0.5 s, since a revocation may wait for it once. A listing's page has 2 s. A block has 5 s, since a block that is given up costs a unit beyond the sixteenth. A gateway's record has 5 s, since without it seeks are refused.

No promise about counts or revocations rests on these. While the disk hangs, one process may show a version that another process of the device has left, as with a home that cannot be written.

## What it gave

One run each, with the home behind a stopped `bindfs`:

| | Before | After |
|---|---|---|
| Eight first reads through a mount | None had ended after 23 s | All ended |
| A cached file, 20 s after the revocation | Read | Refused |
| The first read, and the first listing, after the disk has stopped | | 0.5 s and 2 s. Later ones do not wait |

Processor time with a sound home, in three alternating runs of debug builds on a very busy machine:

| Through a following mount | Before | After |
|---|---|---|
| The first read of a file of 4 KiB, µs | 615, 691, 718 | 628, 684, 630 |
| A repeat, µs | 81, 61, 58 | 52, 53, 45 |
| A MiB of a large file, ms | 2.1, 2.8, 2.6 | 2.5, 2.0, 2.2 |
| A whole `countdown cat`, ms | 15, 19, 19 | 25, 17, 18 |

That shows no difference beyond the noise. Waits could not be judged there.

## What still waits

A process that starts needs its key. A process that ends may be held by the kernel until its files are closed. A publisher needs its library, which is in its home: its readers were refused after 9 s, and a revocation took effect within 2 s. A mirror that hangs costs each reader 5 s, at times twice.
