# Taking previews out

## The problem

Testers of release 0.8 undid an acknowledged revocation in five ways. Three came from [previews](overlapping-syncs.md), which only save time: [two forget a move](bugs/preview-forgets-a-move.md), and [one lets an older program drop them](bugs/old-program-drops-previews.md). Two came from [a sole voter](bugs/sole-voter-loses-a-promotion-that-it-sent.md).

The rule that all five break: **nothing is acknowledged, or acted on by another member, before all that recovery relies on is durable.**

## Why nothing found them

| Check | What it lacked |
|---|---|
| The model of recovery | Its replicas had no memory apart from their disks. It left out a restart with a witness, as "changing nothing that is modelled" |
| The store's random crashes | They ran with previews, but never gave a hint |
| The simulation | It had previews and moves. But a simulated crash finishes the waiting write eleven times in twelve, a slow disk had to meet a move by chance, and no group had one voter |

The model now has a disk that can be behind its replica, and a crash. It found the previews' bug in 8 steps, and the sole voter's two in 13 and 16. Two stories of the simulation found both kinds in the real code, before any fix.

The story of previews took three tries. With one command at a time it found nothing in 16 trials, and nothing with many commands on a disk of exact latency, where a preview hardly ever begins before the log's sync ends. With many commands and random latency it undid a revocation in 1 trial of 40. So even a story that aims at the very moment seldom meets this bug, and passing seeds would say little for mended previews.

## Options

| Option | Verdict |
|---|---|
| No preview while a hint of starts waits, or hints in previews | On paper only. A few lines mend two of the three. An older program still drops previews |
| That, and a new version of the segment | On paper only. Release 0.7 would refuse the folder, but so would 0.8, and a grantor must be able to go back to it during a roll. No mark was found that 0.8 accepts and that stops 0.7 before it writes |
| That, with previews off until a new format is in force | On paper only. It needs a format and a `finish-upgrade` for nothing else, and keeps two ways to acknowledge a write, on four threads |
| **No previews** | Built. The store has one function that acknowledges, and three threads where it had six. 50 lines still read the old files |

## What it costs

A commit on a busy disk again waits for the sync that it has just missed.

The time of `countdown top-up`, with its start, in ms. Three grantors, whose syncs `testing/nemesis/slow-sync.c` slowed. Debug builds on four cores of a busy machine, one run of each. Each run has 30 commands at 3 a second, and 600 at random times, 60 a second.

| Added to each sync | Commands a second | Release 0.8: p50; p99 | Now: p50; p99 |
|---|---|---|---|
| 20 | 3 | 34; 41 | 37; 64 |
| 20 | 60 | 37; 62 | 46; 67 |
| 100 | 3 | 121; 131 | 117; 121 |
| 100 | 60 | 132; 159 | 172; 221 |

A second round ran while the machine was starved, and says little. With syncs of 20 ms and 60 commands a second, 0.8 had 112 and 553, and this build 150 and 1,214. Its last run was cut off.

The release builds' figures are in [the entry that brought previews](overlapping-syncs.md#figures), with 500 jobs starting each second. They were not measured again. From `delegate` to the first read, the slowest 1% took 52 ms without previews and 36 with them if syncs took 20 ms. With syncs of 2 ms it was 13 to 15 against 13, and the grantors used about a tenth less processor time without. A refill that is an advance waits for no disk, and reads under a reserve wait for none.

## What remains of them

A start moves the entries of 0.8's previews into the log, and leaves the three files empty. They stay because `grantor restore`, of either release, takes their absence for a copy that lacks some entries.

## The neighbours

With one crash added, the model finds no loss in these searches:

| Founders | Beside the crash | States |
|---|---|---|
| 1 | Growth to three, and an old disk | 1,039,961 |
| 1 | An addition, and a move that is vouched for | 143,423 |
| 2 | An addition and a move | 26,565 |
| 3 | A reboot and an old disk | 135,625 |
| 3 | A reboot and a move | 150,781 |
| 3 | A removal and a move | 23,708 |
| 3 | A move that is vouched for | 820,569 |
| 3 | A replacement and an old disk | 35,844 |
| 5 | A move | 19,465 |

By reading:

- The lead moves by an ordinary election, whose votes are stored before they are sent.
- A reply to a check may name a stop that is not yet stored. That only makes a peer ask again.
- A report may name an entry or a start that its sender then loses. The entry is copied or the round starts over, and the start only makes its owner recover.
