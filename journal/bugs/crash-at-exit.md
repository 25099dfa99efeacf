# A command crashed as it ended

Area: command. State: fixed.

## Found by

A developer, in one run of the command-line tests under load.

## How it showed

`mirror list` died of a segmentation fault. The kernel's log put it in `pthread_detach` of glibc 2.36, at the read that follows marking the thread as detached.

## Cause

At its end the program woke the runtime's threads and detached them. One that ends just then frees its own record, which `pthread_detach` still reads.

## Fix

The program waits up to 100 ms for its threads, and joins them.

## Cost and limits

A thread that is still busy after that is detached as before, and so is that of a peer's or grantor's own runtime.

## Test

None. It was seen once, and the race is two instructions wide.
