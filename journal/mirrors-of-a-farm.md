# Waits, prunes and offers on a share that many jobs publish

## The problem

In a trial with render jobs that each published their own shot, the mirror was always a little behind, and three commands took that for a fault.

| Trial | Result at release 0.5 | Cause |
|---|---|---|
| 8 jobs use `share --path --wait` at once | 6 exit 6, though the mirror has every frame | The wait was for one whole version |
| One job's folder is wiped too soon | Every later wait exits 6 | The same |
| `prune` while jobs publish | 13 of 14 are refused, and advise `--last-copy` | The mirror's latest whole version was among those that would go |
| One of two mirrors is frozen | One publication a second | Each waited a second for it under the home's lock |

## A wait is for files

| Option | Verdict |
|---|---|
| Accept any later version that the mirror completes | Wrong if that version replaced one of the files, and no help with a lost frame |
| Have the mirror complete each version that somebody waits for | A whole pass for each job, and no help with a lost frame |
| **When a report leaves it open, ask the mirror for those files** | Kept. It compares the version's manifest, which it was offered, with its newest record and its disk |

A wait that nobody overtakes asks nothing. A mirror that missed the offer has no manifest, and so fails an overtaken wait as before. A wait for a whole share that is not overtaken still fails with the mirror.

## A prune counts back from its start

| Option | Verdict |
|---|---|
| Go ahead, since the mirror's own gate keeps its latest whole version | The bytes stay, but the ledger forgets that version. If the newest is never completed, nothing whole can be granted |
| Raise `--keep` to cover the mirror's latest | It is at most 16, and races with the next publication |
| **Wait for the mirrors that are copying, then prune as of the version at the start** | Kept. It needs the command `PruneAsOf`. It waits only where it would have refused |

## The other offers carry on beside the publication

`share` publishes once one mirror has taken the manifest, and gives the others their second after it has released its locks. A watch does not wait for them at all.
Remembering which mirror was silent would have needed state and a time to forget it. The cost is that a slower mirror may get the manifest just after the version is published, where it had it just before.

## Checks

Each test in `tests/cli/mirror_upkeep/farms.rs` failed on the program from just before this change. None of this was timed, as the machine was crowded.
[The tree waited for a whole version](bugs/lost-frame-stops-the-tree.md) until [the store was keyed by hash](a-store-by-hash.md).
