# Strangers filled a peer, and members were turned away

Area: serving. State: fixed.

## Found by

An independent tester of the core.

## How it showed

A peer that could open 400 files turned a member away after 400 connections with new keys. With more files, the limit of 16,384 connections does the same.

## Cause

A full peer took a place only from a device that had several, and each stranger can have a key of its own. Strangers are found out after 4 to 8 s, and never while the grantors are away.

## Fix

Connections that have not been served, and whose keys the group has not confirmed, count as one device. A newcomer takes the place of the oldest. That begins once the peer has half as many connections as it may open files, if those are over a quarter of them.

Sockets that never finish a handshake have [a bound of their own](silent-sockets-take-the-files.md).

## Test

`tests/cli/strangers.rs`, `strangers_that_fill_a_peer_make_way_for_a_member`, and `strangers_with_a_key_each_take_only_each_others_places` in `crates/peer/src/occupants.rs`.

## Tried and dropped

A fixed small quota for unknown keys. Thousands of members that start together are unknown too, until they are served.
