# Dead relays hide a running peer

Area: network. State: open.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

With three of five relays down, one peer in ten cannot be reached through the other two.

## Cause

`model/src/ways.rs`, `own_relays`, picks three, running or not. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/mirrors/dead-relays-hide-a-running-peer.py` shows it.
