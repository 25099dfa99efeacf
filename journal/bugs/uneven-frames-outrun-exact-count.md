# An exact count does not read frames of differing length

Open. New with [the pipeline](../one-pipeline.md).

## Found by

[Trying the reader](../trying-the-reader.md) with one unit for each block.

## How it shows

Forty frames of one to three blocks, 63 in all, were read in order. The mount, the gateway and Python each spent 65 units. Under `--reads 63` the mount and the gateway were refused before the end, where release 0.5 read all.
No byte was wrong. The waste stays within the sixteenth, so `--passes 1` suffices.

## Cause

`Order::after` in `client/src/pipeline/forecast.rs` takes a frame that it does not know to be as long as the last. If it is shorter, a guess lies past its end, and still costs a unit.
The count suffices if the frames are of one length, or if the folder is listed first for one more unit. The tests of read-ahead have only frames of one length.

From the code, such a guess's stake never comes back. So these sequences also get less read-ahead across frames than the timed ones. That was not measured.

## Options, none tried

| Option | Doubt |
|---|---|
| Guess only an unknown frame's first block, which proves its size | Its other blocks leave a round trip later. That needs timing on the long link |
| Take the shortest of the frames so far | One short frame still costs a unit |
| List the folder once frames are read in a row | It costs a unit too |
| Have peers refuse a read past the end, for no unit | It changes what peers count, and shows sizes for free |

## Test

`scripts/known-bugs/reading/uneven-frames-outrun-exact-count.py`. It showed in 5 runs of 5, and passes with its control and on release 0.5.
