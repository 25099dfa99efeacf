# Delivering only what a Python program meant

## The problem

Independent testers showed 13 ways in which the Python package delivered a part of a file, put files at the wrong path, or dropped a write or a keyword. They had three causes.

- The file took any `close` for success, unless a new exception was being handled.
- `put`, `put_file`, `open` and each caching layer worked out their own targets and options.
- `countdown put` ran in a session of its own, with no tie to its caller.

## The rule

Only a close that the program meant delivers, and every such close does. Every write finds its path in `_target` and its options in `_delivery`. A layer writes nothing itself.

## Telling why a file is closed

fsspec's `OpenFile.__exit__` drops its arguments, and so does a text wrapper's. Both call plain `close`.

| Option | Why not |
|---|---|
| Use the arguments of `__exit__` | It covers only our own classes. A bare `raise` in `with fsspec.open(...)` would still deliver half a file |
| Never deliver while any exception is being handled | Writing a crash report in an `except` block is ordinary work |
| Patch `OpenFile.__exit__` | It misses `io.TextIOWrapper` and other libraries' wrappers |
| Require a `commit()` | No library that takes an fsspec file calls it |

Those were weighed and not built. The file now compares the thread's stack at the close with that at the open. A `with` block that is failing stands at the instruction `WITH_EXCEPT_START`, whoever wrote its `__exit__`. A finaliser shows as a frame of `__del__`, or as a `close` of an object that `io` has marked. Wrappers that are written in C have no frame, but call `_dealloc_warn` on the file first. All three are details of CPython, so `test_closing.py` plays 11 kinds of file under 4 layers with 5 endings. It ran on Python 3.11 only.

A finaliser's close does not discard the file: it leaves it open. Otherwise a helper that wraps the file and drops the wrapper would cancel the caller's own clean close, in silence.

One case was [mended later](bugs/finally-after-reraise-delivers-half.md). A file that is opened in an `except` block, and closed in a `finally` after a bare `raise`, looked like one that is closed in the ordinary way. The program did call `close` itself there.

## Which files a put stands for

fsspec's local filesystem finds a pattern's matches, so hidden files are among them. The paths differ from fsspec's in three places, all as in release 0.6: a name that exists is never a pattern, a folder in a list keeps its tree, and a match keeps its path below the pattern's last plain folder.

Two attempts went further, and an independent tester showed that each lost files.

- Running fsspec's own `put` on a filesystem that only took notes gave exactly its paths. But fsspec drops what all matches have in common. So `renders/*` with one shot lost that shot's name, and the next task's frames replaced it.
- A `put` joined an open transaction. But all threads share that, so one thread's failure cancelled a `put` that had returned in another. It also lost executable bits and empty folders. fsspec's local filesystem does not defer a `put` either.

`put_file` of a folder raises. fsspec makes an empty folder, and 0.6 delivered all of it. Doing nothing would have lost the frames of a program written for 0.6.

## No writer outlives its caller

The kernel's signal at a parent's death is not enough: the parent can die before the child has asked for it. So the child also ends when its stdin, a pipe that the caller holds, is closed. That alone would not do either, as a forked worker inherits the pipe.

## What the tests showed

Against the package of 0.6, 32 of the 35 new cases that were played failed. With the oldest fsspec that is allowed, the table found one more bug: `blockcache` claims to have `open_many`, and has none. Every layer now has it.

## Cost

Each open and close walks the stack once. That was not timed.
