# A renewal ended a member's mount and gateway

Area: reading. State: fixed.

## Found by

An independent tester of reading.

## How it showed

They said "revoked" for good, while `cat` worked. It took a grantor that lagged by half a second, or a listing of a folder that lacks a granted frame.

## Cause

The successor was sought in routes, which a grantor gives without catching up. The recount of a folder sought none.

## Fix

Reads and recounts follow renewals in one function, by the word of [one place](../one-word-on-a-leaf.md).

## Test

`crates/client/tests/client/revoked.rs`, `a_member_outlasts_a_renewal_that_its_grantor_has_yet_to_hear_of`.
