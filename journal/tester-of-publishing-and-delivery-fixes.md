# A test of the fixes to emptied folders, transactions and the receiver

An independent tester ran 01e683a5 beside cfd53881 and release 0.6, to break 5d67ea47, ed819336, d1ceeef2 and 75ce77c9.

| Part | Tried | Finds, in `bugs/` |
|---|---|---|
| Emptied folders | 36 stories with a mirror | held-frames-pass-for-renames, second-path-forgets-the-emptying, first-path-hides-a-lost-record, kept-file-that-no-mirror-has, jobs-folder-cannot-become-a-file |
| Python | 14 programs | second-start-strands-its-workers, failed-transaction-delivers-late-tasks, pools-work-escapes-a-transaction |
| Receiver and `run` | 5 jobs, 2 upgrades | log-filter-fails-a-run, upgrade-cuts-the-receivers-log |

## What held

- A doubt outlasts a retry, the next task and a second loss of the record. Both answers work file by file, and a retake or a `get` ends it. Excludes withdraw files under `--keep-deleted`.
- 15 ordinary ways to write with pyarrow and pandas all deliver.
- 120 retakes beside a loop of `share`, and 8 after a killed receiver, all stayed their writer's own. So did files from release 0.6.

## Leads

- A failed transaction delivers a pool task's `df.to_parquet(URL, partition_cols=...)`, probably as fsspec caches one object for each thread. Release 0.6 does too. It is now [an open bug](bugs/workers-url-escapes-a-transaction.md).
- Two threads with a transaction each fail in `write_dataset` through one filesystem object. cfd53881 delivers both, and the manual did not name that refusal. Now [the second start is refused](whose-transaction-it-is.md), and the manual says so.
- `with fs.transaction` after an abandoned `start_transaction` delivers nothing, with exit 0 and a warning. Release 0.6 delivers. That is [mended](whose-transaction-it-is.md#which-call-ends-it).
- A job that deletes one of its two files and edits the other keeps the deleted one served, with exit 0, as in release 0.6.
- A doubt also keeps a renamed file's old name. So does a move between two `--path`s, with exit 0.
- Not tried: retakes on exFAT or NFS, power cuts, and Pythons other than 3.11. DuckDB's `COPY` failed under a write capability in all three builds, as it tries to read. It does with `USE_TMP_FILE false` too. That is no bug: a write capability cannot read, and the manual now names DuckDB.
