# A late `mirror add` undid `revoke --holder`

Area: access. State: fixed.

## Found by

An independent tester of the fixes to restores and grantors.

## How it showed

A `mirror add` was killed as its link failed, and was repeated. `revoke --holder --wait` then ended that mirror. The first command's packet arrived, and the device mirrored again.

## Cause

[The fences](../commands-that-arrive-late.md) knew `mirror remove`, but not that `revoke --holder` dismisses mirrors too.

## Fix

That command names no share, so it fences every role of its device. One fence for all devices was simpler, but a stream of revocations could then hold back every command that gives a role.

## Test

One more row of `a_late_command_gives_back_no_role_that_was_ended_since_but_a_new_one_does` in `crates/grantor/tests/group/late.rs`.
