# Mirrors that fetch what they lack

## The problem

A job of 40 shots visited every server that had one of them, and its 64 units chased it. On 50 machines under [the brief's load](the-briefs-load.md), a reader changed peer 6 times in each 100 reads.
That cost 17 refills, and 34 to 49% of reads waited for units. No rule for refills can mend that while the bytes are spread and the window is small. So the bytes now come to the units.

The design is `3d48a35`. The options below were weighed and not built, unless they have figures. The runs are in [Bringing the bytes to the units](bytes-to-the-units.md).

## The mirror's right to fetch

A fetch has to stay counted and revocable, for every version that a live capability names, and must hold no version against `prune`.

| Option | Verdict |
|---|---|
| Spend the reader's units at the source | The source would have to believe the mirror about who reads. One piece serves many readers, and a miss would take two of one reader's units |
| A copy's capability for each version, as full mirrors have | A command in the log for each version and mirror, and each holds its version |
| One leaf for the whole appointment | Its 64 units would hop among all sources, which is the fault that we set out to mend |
| **One leaf for each source, whose root stands for any live version** | Units rest at each source. The source asks the group once for each version. A removed mirror gets at most 64 from each source, which its receipt states |

Appointments on demand are kept apart from full ones in the ledger. With a flag on the same record, every rule that counts copies (`--wait`, `prune`, `grant`) would have needed to remember the flag. Apart, none of them can count such a mirror.

## What it keeps

| Option | Verdict |
|---|---|
| Sparse files in the library, beside the manifest | Memory and set-up follow the size of the share. A full mirror of a million files takes 583 MiB |
| A file for each piece | A create, a write and an unlink for each 64 KiB |
| **Each piece as the reply to a read of just that piece, appended to one of 64 segments** | It needs no manifest and no sync. What comes back from the disk is checked by the code that checks a reply |

The oldest segment is deleted whole, and a record that was read since it was written is first copied forward. That is the second-chance rule, with sequential writes only.
A reply for any range is put together from the proofs of its pieces, so the reader cannot tell a mirror's reply from a publisher's. Pieces are named by their file's hash, so an unchanged file stays cached across versions.
[Toward the roofline](toward-the-roofline.md) has its speed beside nginx.

## Reading ahead

The design expected 20% of reads to miss at first, and 8% after half a minute. A job opens each of its files once, so with fetches of only what was asked for, a miss never becomes rare, and the p99 is a miss's wait.

A larger piece helps renderers, and wastes bytes on review bots, which read only heads. So the mirror keeps two habits for each leaf (`e8f1a6d`): whether it comes back to a region of 1 MiB, and whether it comes back to a folder.
A habit holds while the leaf comes back to over a third of its places. A renderer has both and gets small files whole. A review bot has the second and gets the next heads. A reader that samples a huge file has neither and gets nothing.
Each unit spent earns at most one region, so a holder cannot flush a cache for free.

| 50 machines, from empty mirrors | Third second | 5 to 15 s | 15 to 60 s | After a minute |
|---|---|---|---|---|
| Reads that miss | 7.5 to 10.7% | 1.0 to 1.5% | 0.4 to 0.6% | 0.30 to 0.36% |
| Fetched by the mean server, MB/s | 29 to 35 | 9.5 to 12 | 3.2 to 3.5 | 2.1 to 2.9 |

The ranges are over five runs with reading ahead. A miss waits 14 to 28 ms at the median after a minute, where a hit waits 3.6 to 6.4.

## Not built

- A stream does not stay at a full copy. It goes through its mirror like any reader, and its long reads [spill](choosing-a-peer.md#long-reads-spill).
- What all want at once is not passed through a few chosen mirrors, unless it comes from a publisher. [A farm behind a laptop](thin-publishers.md) has that case.
