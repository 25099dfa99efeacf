# A receiver keeps the memory of each large delivery

Area: writes. State: fixed.

## Found by

An independent tester of limits.

## How it shows

The receiver had 25 MiB more after each delivery of 10,000 files, and 860 MiB after 30.

## Cause

Each delivery runs on other threads. glibc has a heap for nearly each, and keeps what they free.

## Fix

When a writer has ended after 1,000 operations or more, the peer returns freed memory to the kernel, as it does after a large prune. In the tester's script it had 44, 76, 96, 102, 123, 133 and 151 MiB at every third of 20 deliveries, and 111 at rest.

Each heap still keeps some MiB at its top, and there are up to eight for each core. After three deliveries of 3,000 long names, release 0.8 had 140 MiB and this 69. With one heap they had 54 and 29. We did not limit the heaps, as deliveries would then take the locks of those that reads use.

## Test

`a_receiver_gives_back_the_memory_of_large_deliveries` in `tests/cli/bounded_growth.rs`.
