# A cache that reached a peer outlived a revocation

Area: reading. State: fixed.

## Found by

An independent tester of reading.

## How it showed

A mount had lost the grantors, but not its peer. Cached files were readable 15 s after `revoke --wait`.

## Cause

The cache asked only grantors.

## Fix

While they are silent, [one place](../one-word-on-a-leaf.md) asks a peer.

## Test

`crates/client/tests/client/revoked.rs`, `a_cache_that_has_lost_the_grantors_asks_a_peer_for_free`.
