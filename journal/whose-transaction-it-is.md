# Whose transaction it is

Release 0.8 has no transactions: [a batch is a folder](a-batch-is-a-folder.md). This is what was tried before.

## The problem

A Python transaction must know which writes it holds. Its own worker and a stranger make the same calls, so nothing tells them apart.

## Four schemes that failed

| A transaction belonged to | What broke |
|---|---|
| Its thread | A failure [dropped another coroutine's file](bugs/transaction-cancels-another-coroutine.md), and [pyarrow's threads escaped](bugs/failed-transaction-delivers-a-dataset.md) |
| Its context, as a list of batches in a context variable | Threads still escaped. [Another task could not end it](bugs/transaction-ended-elsewhere-delivers-nothing.md), [a second end cancelled the outer one](bugs/second-end-cancels-the-outer-transaction.md), and [batches were lost](bugs/transaction-in-batches-loses-the-rest.md) |
| The work that it started, by patches to `Thread.start` and `ThreadPoolExecutor.submit` | [Older threads](bugs/transaction-misses-an-older-worker.md) and [callbacks](bugs/pools-work-escapes-a-transaction.md) escaped, and [a second start stranded its workers](bugs/second-start-strands-its-workers.md). A library must not change those classes either |
| Its object, with our own cache: an object for each task, and one transaction for all write keywords | [Another task's end did nothing](bugs/another-tasks-end-delivers-nothing.md), its own tasks' writes by URL escaped, and [a rollback deleted another object's file](bugs/own-object-cancels-anothers-write.md) |

## The rule

A transaction belongs to its filesystem object, whatever the thread, as in fsspec and release 0.6. The program says what belongs together by the object that it hands on. fsspec's own cache decides who gets which object.

| What that lost in silence | Now |
|---|---|
| A failure [dropped another thread's closed file](bugs/transaction-cancels-anothers-write.md) | A warning names every dropped file. The bytes stay unless the starter closed it |
| Two transactions overlapped on one object | A start raises inside another thread's or task's block. It replaces their bare start, which [may be abandoned](bugs/ended-task-blocks-all-transactions.md), and then their `end_transaction` raises. So does a rollback that [misses files](bugs/overtaken-rollback-delivers.md) |
| [A block on a started transaction](bugs/handed-transaction-drops-its-files.md) dropped its earlier files | The block goes on with them |
| A file was open at the end | It is not delivered. Its `close` raises, and keeps the bytes |

Turning the cache off would be simpler. But then `df.to_parquet(URL)` would escape the block around it.

## Which call ends it

Any thread may complete a transaction object, and a second end does nothing. `end_transaction` ends the filesystem's innermost one. It raises for another caller's block, and in a block whose inner start has ended already.

Only a block is sure to end. So only a block holds back an inner transaction's files, and a block after an abandoned start delivers its own.

`python/tests/test_transactions.py` plays each story on fsspec's local filesystem too, and states where the two differ.

## Beside release 0.6

Those 40 stories were played on 0.6's package too. In 25, the same files arrive, with no error. These are the other 15:

| Story | Release 0.6 | Now |
|---|---|---|
| `blocks_in_a_block`, `a_block_after_a_start` | Loses the outer file | Delivers it |
| `a_handed_start`, `a_replaced_start_as_a_block` | Loses the first file, or both | Delivers both |
| `an_overtaken_rollback`, `a_rollback_during_anothers_start` | Delivers the later file, with an `AttributeError` or in silence | Delivers it, and raises an error that names it |
| `a_rollback_after_a_second_start` | Loses the second one's file | Delivers it |
| `a_block_in_a_failed_block` | Delivers the inner file | Delivers nothing |
| `a_fork`, in a block that fails | The fork's file never arrives | It arrives at once |
| `overlapping_tasks`, `a_strangers_rollback`, `overlapping_starts` | Loses the other caller's file | Delivers it, and raises for the intruder or the replaced caller |
| `open_at_a_failure` | Its `close` returns, and delivers nothing | Its `close` raises |
| `open_at_the_end` | Delivers the unfinished file | Raises |
| `overlapping_threads` | Delivers both files | Raises. In 0.6 the thread's end would let the block's later files escape |

By reading, one more case differs. A caller abandons a start, and then runs a block. In 0.6 that block ended the start. Now the start stays open and holds later writes, since a function with a block may be called between a start and its end.

## What remains

- A worker's file is delivered if it is [opened after the failure](bugs/failed-transaction-delivers-late-tasks.md), or [by URL](bugs/workers-url-escapes-a-transaction.md).
- So is a file that is written by URL [with a keyword](bugs/write-option-escapes-a-transaction.md).
- The tasks of a thread share an object, so a failure [drops an unrelated task's file](bugs/cached-transaction-drops-anothers-file.md).
- Nothing deletes the kept files, and pyarrow's threads count as other threads.
