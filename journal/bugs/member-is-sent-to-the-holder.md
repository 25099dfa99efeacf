# A member that tried to change its team's grant was told to ask the holder

Area: access. State: fixed.

## Found by

[A trial of teams](../trying-people.md).

## How it showed

A member's `revoke`, `top-up` or `renew` said that another device holds the capability, and to ask that one to delegate it.

## Cause

A member got the refusal for a stranger.

## Fix

A member is told that the capability is its team's, and to ask its issuer.

## Test

`a_member_is_told_who_can_change_its_teams_grant` in the ledger's `endings/reach.rs`.
