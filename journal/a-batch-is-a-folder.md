# A Python batch is a folder

## The problem

Six open bugs were about which writes belong to an fsspec transaction. [Five rules had been tried](whose-transaction-it-is.md), and each lost a stranger's file or let a worker's escape, because both make the same calls. An atomic commit would have mended none of them.

## The rule

`with countdown.delivery(cap, path) as folder:` gives a private local folder, and a clean end delivers it. The path of a write says whether it belongs. `fs.transaction` raises at its start.

That deleted the bookkeeping of transactions, the names of threads and tasks, and the cancelling of files. The 40 stories that stated what each overlap of transactions does went too, with `python/tests/test_transactions.py`, which earlier bugs name as their test.

## Who holds the folder

| Option | Verdict |
|---|---|
| Python makes the folder, and runs `put` | It would repeat what `run` knows: the private parent, the early check of the capability, the deletion that spares a mounted disk, and the test for open files |
| `put` refuses every open file | A `put` of a folder with a live log works today. So does a Python file that a fork still holds |
| A hidden command, `batch`, holds `run`'s `Outbox` | Chosen. It costs one idle process for each open block |

## A file that is still open

`src/stragglers/open_files.rs` has the one test, for `run` and for `batch`. What follows a yes differs. `run` knows the job's processes, so it can wait for a writer and see how that ends. `batch` cannot see whether a thread finished or raised, so it fails.

It looks a second time, 250 ms later. A child that any thread starts holds all the program's descriptors until its own program runs, and that must not fail a finished delivery. The second look passes only if every file is closed and none has changed. A writer that gives up within that time, with no further write, is like one that gave up just before the block ended: nothing shows it.

## Late writers

Renaming the folder is not enough, because Zarr, pyarrow and `mkdir -p` would make it again and write there in silence. A plain file takes its name. That file stays until the program exits, so a service keeps one empty file for each delivery. `multiprocessing`'s finaliser removes it, since `atexit` does not run in a worker, and may run before the workers have ended.

The design missed one writer: a child whose working folder is the delivery's goes on writing after the rename. Its file would have been deleted with the delivered folder. So the folder is compared before it is deleted, and a new or rewritten file fails the delivery and keeps the folder. `run` gained that too.

## Libraries that open a transaction by themselves

The design assumed that only programs do. pandas, pyarrow, Zarr, xarray, Dask, Polars, fastparquet and DuckDB's Python files open none. But Lightning 2.6 saves each checkpoint inside `with fs.transaction`, and some releases of PyTorch open each file of a distributed checkpoint so, even to read it. Their users cannot change that.

| Option | Verdict |
|---|---|
| Raise for everyone | It refuses work that 0.7 did rightly |
| Allow a transaction until its second file | The first file is delivered by then, and a failure after it is silent |
| Allow it for any installed package | A guess, and a package's batch would be delivered in part |
| Name the functions whose transaction holds one file | Chosen. Each file is whole or absent anyway. Any other library gets the error |

`dir::` ignored a transaction and wrote at once, as it does over a local disk. Over Countdown it now raises too.

## What was tried

One block was written by pandas, pyarrow, fastparquet, Zarr 3, xarray, Dask, Polars and DuckDB, and every result was read back from the receiver's folder. Lightning's own `_atomic_save` ran with a stand-in for `torch.save`. PyTorch's function was only read. The tests keep threads, tasks, forks, programs, pyarrow and DuckDB.

## Times

Seconds for a whole batch on loopback, three runs each. The machine was busy, and the new program was a debug build beside a release build of 0.7, so only the large gap means much. A transaction ran one `put` for each file.

| Files | A transaction of 0.7 | A delivery |
|---|---|---|
| One of 1 kB | 0.13 to 0.21 | 0.06 to 0.08 |
| 100 of 10 kB | 5.3 to 25 | 0.12 to 0.17 |
| Two of 40 MiB | 0.19 to 0.40 | 0.51 to 0.55 |
