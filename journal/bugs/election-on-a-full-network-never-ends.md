# An election on a full network never ends

Area: grantors. State: open.

## Found by

An independent tester of the grantors at their limits, on release 0.8.

## How it shows

Idle peers keep two healthy grantors from working, long after the leader has died. Each grantor has a card that passes 1,000 packets a second each way, with a queue of 1,000. 100 peers only run `serve`, and the busiest card is a third full. The leader is killed. The cards' queues then fill with dials, and stay full. A revocation should take under 10 s. It is tried for a minute, and usually needs the cards freed.

## Cause

Dials feed on their own delay. `Tls::connect` (`crates/wire/src/tls/mod.rs`) opens up to 25 sockets for one dial, 40 ms apart for a grantor and 160 ms for a peer. So once a round trip is slow, each dial sends many more packets. In one collapse the two grantors had 1,168 and 2,259 half-open sockets. The first election ended within about a second, and the crowd then brought its winner down. From reading: a member's whole handshake has a fixed 2 s, and `Driver::run` (`crates/grantor/src/members/link.rs`) starts again within 40 ms. It was [first seen at full size](../where-the-time-goes.md#a-collapse-on-a-very-slow-card).

## Fix

None has been tried yet. The rule that a fix must keep:

> With a majority in reach, the group elects. Nothing that slowness sets off adds load.

## Test

`scripts/known-bugs/grantors/election-on-a-full-network-never-ends.py` is expected to fail. It needs `tc`. A build after 0.8 showed the bug in one play of four. The others ended within the limit of 10 s. It is heavy, so CI does not play it. It depends on timing, so a pass does not fail CI.
