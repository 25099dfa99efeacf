# `run` aborts under a roomy limit on address space

Area: mount. State: open.

## Found by

An independent tester who tried the faults of other systems, on release 0.8.

## How it shows

`run` aborts under a limit on address space of about 1.2 GiB, although 0.5 GiB is enough for it. Some schedulers hold a job to its memory with `ulimit -v`. The new allocator reserves 1 GiB if the limit allows that, and the threads and buffers then do not fit beside it. `run` dies with "memory allocation failed", or cannot start a thread. Release 0.7 does the same job under all of these limits.

## Cause

From reading release 0.8. mimalloc reserves 1 GiB, or else 128 MiB, once `heap::split` in `src/heap.rs` has run. Its option `arena_reserve` sets that.

## Fix

None has been tried yet. The rule that a fix must keep:

> More memory never makes a job fail.

## Test

`scripts/known-bugs/jobs/run-aborts-under-a-roomy-limit.py` is expected to fail. It depends on timing, so a pass does not fail CI.
