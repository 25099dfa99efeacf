# Dead peer keeps a nodes place

Area: people. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

A full fleet has the guide's `--leaves 1`, and one mirror dies. A node that takes a leaver's place exits 6, though other peers serve.

## Cause

`ledger/teams.rs` `draw` wants a whole free window.

## Fix

The successor gets a leaf with [a narrower window](../taking-a-members-place.md), until the leavers' units are settled.

## Test

`each_successor_reads_beside_a_dead_peer_and_has_a_whole_window_once_that_is_written_off` and `devices_that_come_and_go_cannot_raise_the_worst_leak`, in the ledger's `teams/leaves.rs`.
