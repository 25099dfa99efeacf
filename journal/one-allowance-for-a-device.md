# One allowance for a device

Replaces "Who pays for a guess" and "Memory" in [one-pipeline.md](one-pipeline.md).

## The problem

Four open bugs and the worst missed target had one root: units were risked on things that the reader guessed or did not count.

| Seen | Cause |
|---|---|
| Six gateways wasted 29 to 41 units of 192, where 12 are allowed | Each process took a sixteenth for itself |
| A small file took 18 ms on the long link, for a target of 5 | For the same reason, each process had to earn its guesses at further files |
| [An exact count did not read uneven frames](bugs/uneven-frames-outrun-exact-count.md) | A frame's length was guessed |
| [A crowded gateway used up `--passes 1` at 40% of the bytes](bugs/crowded-gateway-pays-twice.md) | Fetching a block again was counted nowhere |
| [400 paused readers grew a gateway by 100 MiB](bugs/paused-replies-pass-the-cache.md) with `--cache-mib 32` | The heap and the connections were counted nowhere |

## Where the waste is added up

| Option | Verdict |
|---|---|
| Earn every guess | The first 15 MiB of a file would take 15 round trips |
| Derive an advance from the group's `served` | Processes that start together all see the same number |
| Ask the grantors for an advance | A logged command and a round trip for each process, at the busiest part of the system |
| A counter in the home under `flock` | A stopped process would hold up all others |
| A counter in a shared mapping | It needs `unsafe`, and a full disk is a SIGBUS |
| Two files whose lengths are the stakes taken and given back | A power cut could keep one and lose the other, which would end read-ahead for good |
| **One file in the home that grows by `+` or `-`** | Built. An append is atomic, and any start of the file is a state that once held |

Only the last was built. The earlier entry had ruled out a record because copies of a home would each take the sixteenth. But the manual already forbids running two copies of a home.
A process with no writable home keeps the old rule, so no case got worse.

The first version wrote and read three times for every stake, which `strace` showed between a request and its reply. A process now books a quarter more than it needs, and gives back when it has half too many. So waste can be counted up to half too high, and never too low.

| Long link; two runs | In the earlier entry | With the record, and the rule for frames below |
|---|---|---|
| 200 small files, gateway; mount, ms each | 19, 20; 18, 18 | 5.4, 5.3; 4.9, 5.0 |
| 24 frames, gateway; mount, MB/s | 73, 74; 72, 74 | 80, 87; 83, 85 |

The price: a new process no longer gets a new sixteenth. Tasks that each leave guesses unread can use it up for those that follow. So a quarter of it is now kept for guesses within open files, which whole readers always give back. That was at most 16 units.

## Frames of unknown length

A read past a file's end costs a unit, and must: only a peer that holds a unit may tell a size.

| Option | Result |
|---|---|
| List the folder | Not built. It costs a unit, so an exact count fails again |
| Guess only the first block, and the rest at the reader's next step | Built first. A player that takes a frame in one burst and then sleeps makes no step, so the rest came late. An existing test caught that |
| The rest follows the first block's reply | By itself, the link would idle for a round trip at each frame |
| **That, and first blocks go one window early** | Kept |

A count can also end before its sequence does. Guesses at further files therefore reach at most a quarter of the units that are left. That is no promise: frames that grow more than fourfold can still outrun it.

## A crowd with no disk

Twenty-four readers are each in the middle of a block, and the cache holds eight. One program reads them in turn, so none can be made to wait for another. The bytes must then be in memory, on a disk, or paid for again, or a reader must be refused. No design avoids all four.

A request now *claims* the block that it is in the middle of. A claimed block that must leave the memory goes to the disk. If that has no room, a stake pays to fetch it again. If none is left, it stays.
So memory gives way last, by one block for each reply, and only if the disk cache is off or full. A count cannot be got back, and a refusal fails work that 0.5 did.

A mount makes no claims, as a pinned one hears of no `close` and would keep them for good.

## Where a gateway's memory went

Growth with 400 paused readers and `--cache-mib 32`, where 44 MiB are allowed. One run each on 20 cores, the last two with debug builds.

| Change, each on top of the last | MiB |
|---|---|
| Before | 100 |
| No spare receive buffer keeps a block alive | 99 |
| One heap for all threads | 59 |
| A reply copies 16 KiB, not 32, and its buffers count against the cache | 50 |
| Receive buffers of one size | 34 |

The first was the main suspect, and a wrong guess. The last was found by logging allocations: blocks took 1,048,616 to 1,049,497 bytes with their proofs, so a gap in the heap was often just too small for the next.
When the readers left, the cache grew back beside the gaps of their buffers, to 48. It now allows for the most that there ever were.
With 100 readers, mapping each block by itself gave 31 MiB for 44. It was not kept, as [page faults cost `cat` two fifths of its time](scattered-reads.md).

One heap cost no time that three runs could show for small files, `get` or the mount. Frames through the gateway took 0.68 against 0.83 s in one set, and 0.83 against 0.83 in five more. Those runs had four cores.
