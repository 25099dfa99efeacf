# `get` panicked when it could start no more threads

Area: get. State: fixed.

## Found by

A search for faults on slow links and small machines.

## How it showed

With 16 threads allowed, `get` wrote every file and exited with 101. With more cores than threads, no command started. A resumed download panicked too.

## Cause

The pool for disk work took every thread, and the output, the progress notes and rayon each took a new thread for granted.

## Fix

The runtime falls back to one worker, or exits with 1 and names the limit. Output is then written directly, progress is left out, and a download hashes on the calling thread. `share` makes its own thread a pool if rayon's cannot start.

## Test

`small_machines::a_get_with_few_threads_finishes_or_names_the_limit` in `tests/cli`. `a_share_with_few_threads_publishes_or_names_the_limit` is beside it.
