# One share whose disk hangs stops a peer's other shares

Area: serving. State: fixed.

## Found by

An independent tester of the fixes to homes that hang.

## How it showed

A peer had one share on a NAS that stopped, and one on its own disk. After 14 readers had tried the first, a file of the second that was not in the page cache failed after 9 s, with exit 6. In release 0.7 too: yes.

## Cause

Each read that waits for a disk takes one of the runtime's 512 threads. Those of the first share took them all.

## Fix

Shares have 256 threads in common, and each has 8 of its own.

## Test

`shares_whose_disk_hangs_leave_threads_to_another` in `crates/peer/src/disk.rs`.

## Cost

One share can have 264 reads wait for its disk at a time, down from 512. While another hangs, it may have only 8. Thirty-two shares that hang, each with readers, can still take every thread.
