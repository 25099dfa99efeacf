# An exact count does not read frames of differing length

Area: mount. State: fixed.

It was new with [the pipeline](../one-pipeline.md).

## Found by

[Trying the reader](../trying-the-reader.md) with one unit for each block.

## How it shows

Forty frames of one to three blocks, 63 in all, were read in order. The mount, the gateway and Python each spent 65 units. Under `--reads 63` the mount and the gateway were refused before the end, where release 0.5 read all.
No byte was wrong. The waste stays within the sixteenth, so `--passes 1` suffices.

## Cause

`Order::after` in `client/src/pipeline/forecast.rs` takes a frame that it does not know to be as long as the last. If it is shorter, a guess lies past its end, and still costs a unit.
The count suffices if the frames are of one length, or if the folder is listed first for one more unit. The tests of read-ahead have only frames of one length.

From the code, such a guess's stake never comes back. So these sequences also get less read-ahead across frames than the timed ones. That was not measured.

## Fix

An unknown frame's other blocks wait for its first, whose reply proves the size. [The journal](../one-allowance-for-a-device.md#frames-of-unknown-length) has the other options.

## Test

`waste::an_exact_count_reads_frames_of_differing_length_and_they_are_read_ahead` in the client's tests.
