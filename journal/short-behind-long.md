# Short reads behind long ones

## The problem

[Carrying units](units-follow-the-reader.md) took the p99 of 1 KiB reads from 10.8 ms to 6.1. With the typical mix it gained nothing:
13.8 ms without carrying, and 15.1 with. A plain range server had 17.4 over all sizes. So the grantors were no longer the tail. One read in
a hundred is a whole MiB, which takes 3 ms or more on these machines' network, and the slowest short reads were those behind one: on
their own connection, or in the queue of a busy peer.

## Options

51 machines, 85,000 reads a second, and the p99 of reads up to 64 KiB. One run each, so differences under a millisecond mean little.

| | p99, ms |
|---|---|
| A reader leaves a peer at 25 ms of queueing, as before | 15.1 |
| At 5 ms | 11.0 |
| At 2.5 ms | 10.8 |
| At 4 ms | 11.8 |
| **At 4 ms, and reads over 256 KiB on a second connection** (`db1b65f`) | 8.7; p99.9 21 |
| The same, with send buffers of 256 KiB | 8.2 |
| Reads over 64 KiB on the second, and buffers of 128 KiB | 7.7; p99.9 37 |

Small send buffers were not kept: they cap a distant reader's speed, and the last row's p99.9 is worse. Cutting long replies into
interleaved frames was not built, because the bytes that are already in the kernel would still be ahead.

## The price

A second connection, but only to a peer that has served both kinds and sent a long reply within 40 ms. On a slow link its bytes would
make the first connection seem silent. More readers move, too, and each move opens a line in the ledger.
