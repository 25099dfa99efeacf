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

- The first job after an upgrade folds the old logs: 0.8 s for a million records in a debug build.
- A mount that ends waits up to 3 s for a merge that it has begun.
- A table that does not answer within half a second counts as unknown. A name that needs it is dated as a change, which can only cause a needless rebuild. Before, a mount had everything in memory.
