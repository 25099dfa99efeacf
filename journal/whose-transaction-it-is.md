# Whose transaction it is

## The problem

A Python transaction must know which writes it holds. Its own worker and a stranger make the same calls, so nothing tells them apart.

## Three schemes that failed

| A transaction belonged to | What broke |
|---|---|
| Its thread | A failure [dropped another coroutine's file](bugs/transaction-cancels-another-coroutine.md), and [pyarrow's threads escaped](bugs/failed-transaction-delivers-a-dataset.md) |
| Its context, as a list of batches in a context variable | Threads still escaped. [Another task could not end it](bugs/transaction-ended-elsewhere-delivers-nothing.md), [a second end cancelled the outer one](bugs/second-end-cancels-the-outer-transaction.md), and [batches were lost](bugs/transaction-in-batches-loses-the-rest.md) |
| The work that it started, by patches to `Thread.start` and `ThreadPoolExecutor.submit` | [Older threads](bugs/transaction-misses-an-older-worker.md) and [callbacks](bugs/pools-work-escapes-a-transaction.md) escaped, and [a second start stranded its workers](bugs/second-start-strands-its-workers.md). A library must not change those classes either |

## The rule

A transaction belongs to its filesystem object, whatever the thread, as in fsspec and release 0.6. The program says what belongs together by the object that it hands on.

| What that lost in silence | Now |
|---|---|
| A failure [dropped another thread's closed file](bugs/transaction-cancels-anothers-write.md) | A warning names every dropped file. The bytes stay unless the starter closed it |
| Two transactions overlapped on one object | The second start raises, if it is another thread's or task's |
| A file was open at the end | It is not delivered. Its `close` raises, and keeps the bytes |
| fsspec's cache goes by a thread's number, so tasks and later threads shared an object unawares | It goes by the thread or task itself, and holds objects weakly. A caller with a transaction open gets that transaction's object |
| [A keyword made another object](bugs/write-option-escapes-a-transaction.md) | That object shares the plain one's transactions |

Turning the cache off would be simpler. But then `df.to_parquet(URL)` would escape the block around it.

## Which call ends it

Any thread may complete a transaction object, and a second end does nothing. `end_transaction` ends the filesystem's innermost one. It raises for another caller's block, and in a block whose inner start has ended already.

Only a block is sure to end. So only a block holds back an inner transaction's files, and a block after an abandoned start delivers its own.

`python/tests/test_transactions.py` plays each story on fsspec's local filesystem too, and states where the two differ.

## What remains

- A worker's file is delivered if it is [opened after the failure](bugs/failed-transaction-delivers-late-tasks.md), or [by URL](bugs/workers-url-escapes-a-transaction.md).
- fsspec caches its own layers, such as `simplecache::`, by a thread's number. Tasks that share one get the errors and warnings above. This is from reading.
- Nothing deletes the kept files, and pyarrow's threads count as other threads.
