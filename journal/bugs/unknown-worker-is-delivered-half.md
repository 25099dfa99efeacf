# A delivery does not see a program or a native pool that is between two files

Area: python. State: open.

## Found by

What [the fix for a busy pool](busy-pool-is-delivered-half.md) left.

## How it showed

A block of `countdown.delivery` tells a program its folder through a pipe, and ends without waiting for it. The program has closed one file, and not opened the next. The first is delivered, the block succeeds, and the program's next write fails. An asyncio task, a future's callback, a daemon, and the threads or scheduler of another library can do the same.

## Cause

Nothing on the disk shows that more is to come.

## Why it has no fix

A block also starts programs, tasks and daemons that are meant to outlast it, often without its author's knowledge: a gateway for its reads, the readers of an asynchronous client, a progress bar's thread. Waiting for those would fail ordinary blocks, and a remote scheduler's work is in no process that could be watched. `countdown run` owns all of its job's processes, and does wait for them.

## A second reading

The commonest case had a fix. A program whose arguments, `cwd` or `env` name the folder is now waited for like a thread. Agreed for the rest, which gets the folder in ways that nothing shows.

## Test

`scripts/known-bugs/writes/unknown-worker-is-delivered-half.py` is expected to fail.
