# Trying the reader, reserves and `put` from the manual

[The pipeline](one-pipeline.md), [three homes](one-scheduler.md) and [reserves](reserves-in-the-ledger.md) all change what a count buys, and were written side by side. So they were tried together, by a tester who wrote none of them.

The runs used a debug build of 8b9f28a6 and real processes on loopback, on an overloaded machine. Nothing was timed. The share had a file of 70 MiB, 40 frames of uneven length and 1,500 small files, mostly at three full mirrors. Each case ran once, and no byte that was compared was wrong.

## What was tried

| Question | Result |
|---|---|
| Does `--passes 1` suffice? | Yes in 24 of 24: `cat`, `get`, mount, gateway and Python; for mount and gateway also backwards, shuffled and with 16 threads. Yes in 5 of 5 at three on-demand mirrors. **Not at [a crowded gateway with no disk cache](bugs/crowded-gateway-pays-twice.md)** |
| Also if the busiest mirror is killed during the read? | Yes in 10 of 10, two for each tool. Up to 100 units of 1,720 stayed out, and up to 48 of 129 |
| Is an exact `--reads` count read to its last unit? | One large file: yes, in all five tools. Frames: yes with `cat` and `get`, but **[read-ahead pays past the end of a shorter frame](bugs/uneven-frames-outrun-exact-count.md)**. Small files: yes with `get`, gateway and Python. Twelve threads on a mount fall short, as in 0.5, since they cause a listing |
| Does a reader that stops early waste at most a sixteenth? | Of 320 units, yes: 4 to 12. Of 80, the mount wasted 5 and Python 4, but `cat` 8 and the gateway 7 (0.5: 7 and 8). `cat` has no such bound, and the gateway takes what a socket's buffer accepts for read |
| `show`, `top-up` and `delegate` beside ten busy readers | No read was refused while units were left, and the figures added up. With all but 300 free units delegated, the rest was read to the last unit, and so was a top-up. A pooled child and its parent together got exactly their 6,000 |
| `revoke --wait` and `renew` beside them | The receipt had 39 where `show` had 599 outstanding, and the readers got 25 more files from just before the command on. The renewed capability got all 98,404 unserved units |
| Does a revocation end cached reads? | Yes, on a pinned capability, with `--pin`, and on a following mount. After 3 s, none of 303 cached files, an open file, a mapping or a listing could be read |
| Does `run` fail if the command hides a refusal? | Yes in 9 of 9, with `cat`, `head`, `cp`, `O_DIRECT`, `mmap`, and a revocation between two reads of a cached file. It exited 0 in the 4 whose count sufficed, two of them exactly |
| Does `put` work with an exact `--writes`? | Yes in 5 of 5, from one empty file to 1,500 files and 2,518 units. Two short counts exited 5, and were whole after a top-up of just what the manual says |

One more `run`, in which `cat` was refused 400 files in a row, was ended by the test's limit of 200 s. Refusals of a used-up count come ever more slowly. The first five do so in 0.5 too.

## The scripts for stalls and slow links

Twelve of 13 were right. The one that takes 15 minutes, for the kernel's limit on a call, was not run.

The thirteenth said that a cached file waited 105 s beside 80 other reads. That looked like the old bug, but its set-up no longer holds. It fills the cache by opening 81 files. A pinned mount hears of no `open`, lists the folder after two look-ups, and so never fetched the file.
With the blocks really cached, or on a following mount, the read does not wait. Release 0.5 still fails the first of those variants, with 36 s.

## Second reading of changed tests

| Test | Verdict |
|---|---|
| Tiles cost 34 units, not 36 | As strict: it is still an equality |
| The mount's two tests of sequences, now `read_ahead.rs` | As strict for the new rule, and they check bytes. Neither old nor new has frames of differing length |
| Paused replies, few threads, slow mirror | As strict as their scripts, or stricter. The last has mock peers, and was not seen to fail |
| Revocation on a mount; the player that is refused | As strict on a following mount. On a pinned one they test the first read, as the manual now says, and a closed file besides |
| Frozen disk, the mount's thin link, two of failover | As strict, by conditions in place of times. None has a crowd on a real lossy link |
| Cut-off mirror and slow fetch | Weaker on real processes, where the limit of 0.9 s is gone. The limits with mock peers are tighter than the scripts' |
| Raw requests that repeat after `NoPeer` | Their counts of units are as strict. They no longer notice a needless `NoPeer` |
| Homes: a move for delay; a client after its runtime | Stricter, but for the second dial, which went with its rule |
| Five tests that now set `homes: 1` | As strict for one home. **Added** one of 3,000 concurrent reads with the default |
| The checker's bound on forfeits | Looser, as the promise is. Three edges are tested to the unit, and the cap of 1,024 is not |
| Ledger histories | Weaker in two ways, both **restored**: plain histories have their old length, and a checking run's claims must be booked on its lines. That held in 1,456 histories |
| Ledger policies | Stricter |

The scheduler's new stories were not compared with the unit tests that went with the old code.
