# Mirrors that were cut off used up a read's wait

Area: reading. State: fixed.

## Found by

Independent testers of serving, and of storms.

## How it showed

With 30 mirrors cut off from the grantors, every `cat` ended after 9 s with "no majority", beside a publisher that served. With 4 of 12 cut off, a reader whose first three choices were among them stalled for 1.4 s.

## Cause

A read tried one peer at a time. It looked past its first three only once the group had answered it, and it asked the group only after a refusal. A request that is withdrawn from a cut-off peer is no refusal.

## Fix

A cut-off peer with no better one in sight now puts the grantors in doubt, so the group is asked at once. If it answers, or if three peers have failed in other ways, the read pings as many others as have failed, the publisher first. It moves to one that says that it can serve.

A peer that sent bad bytes, or never answered, no longer takes one of the three places once another has served.

The cost is some handshakes and a ping a second for each peer, while reads wait beside a group that answers.

## Test

`crates/client/tests/client/failover.rs`, `many_peers_that_are_cut_off_or_silent_cost_a_read_no_more_than_a_few`.

## Tried and dropped

Pinging all the rest at once. At the end of an election every reader would dial every mirror.

Moving to the next peer without its word. While the grantors were only slow, that opened a line at a fourth peer.
