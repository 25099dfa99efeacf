# A revoked reader was told that no peer is reachable

Area: reading. State: fixed.

## Found by

The test of removing a share's only owner, on an overloaded machine.

## How it showed

`cat` exited 6 where 4 was due. The share had no peer left, and the grantors logged many stalls.

## Cause

With no peer to say "revoked", the client asks for the capability's status, and waits only briefly for that. We infer that this ran out of time. The routes had already said that it was revoked, and the client ignored that.

## Fix

It goes by the routes' word first. A revocation is never undone, so that word cannot be stale.

## Test

`a_revocation_that_the_routes_tell_of_needs_no_peer_and_no_status` in `crates/client/tests/client/revoked.rs`.
