# A mount's dates, in tables

## The problem

A mount dates a name by what the device has shown before. Each mount loaded every other mount's whole log, and wrote and synced a merged copy as its own. On a node that had listed a million files, a job took 0.5 s to start, or up to 16 s beside 32 others, which held 3.9 GiB. A mount also slept to the next second if another had just given a date.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Load in the background | The first look-up needs the answer |
| One shared hash table, changed in place | A listing dirties a page for each name, and a job that is stopped holds the lock |
| SQLite or LMDB | A home may be on NFS, and may hang. A fault in a mapped page cannot be given up |
| A file for each folder | Keys are hashes, so the logs of earlier releases could not be divided |
| **Small logs, folded into sorted tables that are read by slices** | Built |

A log ends at 1,024 records, so a busy neighbour adds little to a start. Times of use change in place, or every call would fill it. Any mount folds ended logs into a table in the background, and merges tables of like sizes. A look-up reads one of 4,096 slices of each table, once.

The sleep was there for rsync, which compares whole seconds. The record of opened files came later and does the same for one file, so the sleep went.

## What it costs

- The first job after an upgrade folds the old logs: 0.6 s for a million records.
- A mount that ends waits up to 3 s for a merge that it has begun.
- A table that does not answer within half a second counts as unknown. A name that needs it is dated as a change, which can only cause a needless rebuild. Before, a mount had everything in memory.

## Figures

`python3 scripts/bench old-node BINARY` on 32 idle cores, once for each build. Each is the median and the worst of nine jobs, in ms from `run` to the first byte. The target is 30.

| | 94fd577d | Now |
|---|---|---|
| A new node | 26; 30 | 29; 31 |
| The first job on a million old records | 839 | 610 |
| Later jobs | 888; 1,047 | 31; 33 |
| Beside 32 others | Not reached in 40 s | 28; 31 |

The past and the neighbours no longer count. What the remaining 28 ms consist of was not traced.
