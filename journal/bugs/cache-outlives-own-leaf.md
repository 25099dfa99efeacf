# A member that may revoke its team's capability kept its cache

Area: reading. State: fixed.

## Found by

An independent tester of reading.

## How it showed

A lead delegated to its own team, and its leaf was revoked. Its mount and gateway served cached files 10 s after `revoke --wait`.

## Cause

The cache polled the view of the team's capability, which is live for whoever may revoke it.

## Fix

The question is about the device's own leaf, in [one place](../one-word-on-a-leaf.md).

## Test

`tests/cli/teams.rs`, `a_member_that_may_revoke_its_teams_capability_loses_its_cache_with_its_leaf`.
