# With a full log disk, each restart served a second without a log

Area: serving. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The disk of `--read-log` was full, and the peer was started again whenever it stopped. 84 of 85 delivered files were in no line.

## Cause

The start tested the file by appending nothing, which a full disk allows. The first real write came a second later.

## Fix

The peer keeps 256 KiB reserved past the end of the file, with `fallocate`. It does not start, or it stops, when it cannot, and the reads of that last second go into the reserve. Only where the file system reserves nothing does a start write a line, with `left_out` 0.

## Test

`a_peer_does_not_start_with_its_read_log_on_a_full_disk` in `tests/cli/fairness.rs`. The script that found it fills the disk with a fixed size, which no longer fits beside the reserve. Filling what is free instead, it passes.

## Tried and dropped

Writing a line at every start. An existing test expects an id in every line, as users' parsers may, and a short line can fit in the last page of a full disk.

## Cost

256 KiB of disk for each log file, also once it is rotated. A second with more lines than that can still be lost when the disk fills.
