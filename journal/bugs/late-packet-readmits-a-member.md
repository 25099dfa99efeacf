# A killed `team member` took effect after a later removal

Area: people. State: fixed.

## Found by

An independent tester of the core.

## How it showed

An administrator's link failed for a few seconds during `team member`, which was killed and repeated. The member was then taken out with `--wait`, and was denied. The kernel resent the first command from its closed socket, and the member read again: in 8 plays of 8. Release 0.6 has it too.

## Cause

A repeat from a new process has a new request id, so nothing tied the first command to it, or to the removal. Owners, managers, mirrors and a peer's consent had the same gap.

## Fix

The leader applies a command that gives a role only if its sender has seen the last removal of that role: see [commands that arrive late](../commands-that-arrive-late.md). The tester's script passed, in one play.

## Test

`a_late_command_gives_back_no_role_that_was_ended_since_but_a_new_one_does` in `crates/grantor/tests/group/late.rs`.
