# Whose transaction it is

## The problem

A Python transaction must answer two questions: which writes it holds, and which call ends it. One list of batches in a context variable answered both, and independent testers showed six bugs in that. Five were about the end.

## Which call ends it

As in fsspec, the transaction object holds its files, and the batches are gone. Any thread may complete it, a second end does nothing, and a start with no end delivers nothing. `test_transaction_ends.py` plays eight endings on fsspec's local filesystem too, and expects the same files.

`end_transaction` names no object. It ends the caller's transaction, or else the filesystem object's one start. In a block whose inner start has ended already it raises, as it may mean either.

## Which writes it holds

| Rule | Result |
|---|---|
| All through its filesystem object, as in fsspec and release 0.6 | One thread's or coroutine's failure [dropped another's write](bugs/transaction-cancels-anothers-write.md) that had returned, and [a keyword escaped](bugs/write-option-escapes-a-transaction.md). Going back would bring back those losses |
| Those of its own thread and coroutines | [pyarrow's threads escaped](bugs/failed-transaction-delivers-a-dataset.md), and so did any pool's |
| **Those of the work that it starts** | Kept |
| Refuse every other thread's write meanwhile | Not built. It refuses ordinary work |

Python hands a context to coroutines and to `asyncio.to_thread`, but not to a thread or a pool's task. So the first transaction wraps `Thread.start` and `ThreadPoolExecutor.submit`, to pass on this one variable. Changing Python's own classes is the cost. A program with no transaction is left alone.

A thread of compiled code has no context and no frame of the program's. There the filesystem object decides, and the write raises if two transactions are open on that. [A plain queue](bugs/transaction-misses-an-older-worker.md) still hides who asked.
