# By name, only one grant's revocation is noticed

Area: reading. State: fixed.

## Found by

An independent tester of reading, on release 0.8.

## How it shows

A device reads by a share's name over two grants, and the larger is revoked. `get --watch` goes on and says nothing. A mount or gateway that has lost the grantors serves the revoked cached files for as long as the cut lasts.

## Cause

The joint handle had the smaller grant's id. `newer` waited on that one's subscription, and the poll asked a peer about that one's leaf.

## Fix

The handle has no status of its own. Each part is polled, and `newer` waits on all. See [the design](../each-part-for-itself.md).

## Test

`editing::by_name::a_watch_ends_with_any_of_its_grants`, and the client's `revoked::a_cache_of_several_capabilities_asks_a_peer_about_each`.
