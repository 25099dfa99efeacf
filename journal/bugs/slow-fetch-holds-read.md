# An on-demand mirror holds a read that the publisher would serve

Area: on-demand. State: fixed.

## Found by

The journal had it as a limit, for a mirror that lies. It needs no lie.

## How it shows

The mirror has 40 KB/s to the publisher, and the reader a fast link. A read of 1 MB takes 25 s, and could take a minute. It is then served.
A mirror that is cut off from its sources [holds each miss for a second](cut-off-mirror-holds-miss.md).

## Cause

Neither the reader nor the mirror can tell a thin link between mirror and publisher from a thin link at the publisher.

## Tried

Going to the publisher after 4 s. [Behind a laptop](../thin-publishers.md), a delivery of 21 s was then not done in 75, and 11 mounts got EIO.

Not built: going there only if it has been timed as fast. Readers behind a mirror have seldom timed it. Timing it takes a long read from each of them, which is the load that a laptop cannot bear.

## Fix

The publisher can tell. The reader offers it the read, and it takes that only if its link has room. See [what a mirror tells a reader](../stalled-mirrors.md).

## Test

`a_slow_fetch_is_left_for_the_publisher_only_if_that_has_room` in `crates/client/tests/client/thin_link.rs`, and the tests in `crates/peer/src/spare_room.rs`.
