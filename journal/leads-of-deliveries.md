# Leads on deliveries

Testers left these leads on `put`, `run`, the receiver and Python's writes.

| Lead | What was tried | Result |
|---|---|---|
| `put` of an empty folder confirms one that is not shared | Its test in `tests/cli/writes` | Mended earlier |
| A killed leftover's part is delivered | Its test in `tests/cli/run_output.rs` | Mended earlier |
| `run` deletes the files of a disk in its output | The same | Mended earlier |
| `fs.put` in a failed transaction is delivered | Its test in `test_putting.py` | No bug: a local disk does the same |
| Writes after a `start_transaction` with no end are not delivered | Ran it, also on fsspec's local filesystem | No bug: neither delivers, and both exit 0. The warning at the program's end was missing, and is now given |
| A file that is closed in an unrelated `except` block is discarded | Ran it | One that is opened there is delivered. For one that was opened before, the close raises, as it looks like the clean-up of a failed write |
| A forked child's `sys.exit` deletes its parent's file | Ran it | Mended earlier: the parent's file is whole |
| A generator's `close()` delivers nothing, in silence | Ran it | [Mended](bugs/ended-generator-drops-its-file.md) |
| `touch`, `xb` and `w+b` call the share read-only | Ran them | They raise, and say that only whole files are put |
| pyarrow's `write_dataset` fails halfway | Ran it | Nothing is delivered |
| DuckDB's `COPY` under a write capability | Ran it | It raises, as it first asks what exists. The manual covers such libraries |
| A helper's orphan fails the run | Ran it | It exits 1, keeps the output and names the orphan for `--helper`. Nothing says whose child an orphan was |
| The former folder's replaced files are never pruned | Read only | True: `prune` and the sweep know only the present folder. No file is lost. The manual now says so |
| `receive --stop` gives a running `put` exit 2 | Stopped it amid 1,500 files | It exits 6 |
| A path of just 4,096 bytes blames a conflict | Ran it | [Mended](bugs/longest-path-blames-a-conflict.md) |
| `run` renders before it finds no receiver | Ran it | It exits 6, and keeps the output. A receiver may start during the job |
| `run` refuses a retake under a new grant with `--overwrite` | Its test in `tests/cli/writes` | No bug: replacing takes the right and the wish, and [`run` states no wish](bugs/run-cannot-use-overwrite.md) |
| One excluded `job.log` fails a `run` | Read only | No bug: exit 0 promises every file |
| SIGTERM ends only the job's shell; with no `--output`, a leftover loses its input | Read only | `run` answers for its command. Nothing is delivered in either case |
| Delivered folders lack the group's right to write | Read only | They get the receiver's umask, as the manual says |
| `put --replace` of `Bids/x` passes the exclude `bids` on a disk that ignores case | Not tried | Its finder saw it refused at the publication |
| `put` is charged a few more units under faults | Read only | It repeats files after a lost connection, and a repeat costs one |
| A receiver forgets 8 revoked writers a second, and keeps about 500 MiB after 320,000 deliveries | Read only | The rate still holds, and only delays the freeing of disk. The memory was not measured again |
| A receiver's home and folder are restored from a backup that was taken amid deliveries, and `share` exits 2 | Not tried | Its finder saw nothing undone |
| `prune` exits 2 amid deliveries | Read only | `prune` now searches again when a publication has overtaken it |
| The fault audit's power cuts drop no unsynced data | `tests/cli/writes/power_cuts.rs` shuts down the XFS disks of a receiver's home and folder, after a confirmation and amid retakes | No bug showed. Both tests fail if `fsync` and `fdatasync` are made to do nothing. The audit itself is unchanged |

After these fixes, all 51 of the earlier testers' scripts on deliveries passed. Their stress scripts were not played.
