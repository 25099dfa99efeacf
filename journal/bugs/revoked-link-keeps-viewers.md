# A revoked link's viewers kept their downloads and their seats

Area: people. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

A steady viewer got 9 MiB in the 14 s after `revoke --wait`. With 2,048 paused viewers of revoked links, a live link got 503.

## Cause

A reply asked about its link only when it sent a chunk after a pause.

## Fix

Each connection polls [one place](../one-word-on-a-leaf.md), and is closed when its link has ended.

## Test

`tests/cli/portal/endings.rs`, `a_revocation_closes_the_connections_of_paused_and_of_steady_viewers`.
