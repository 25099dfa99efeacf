# `grantor remove` of a mistyped key exited with 0

Area: grantors. State: fixed.

## Found by

An independent tester of the core, as a lead.

## How it showed

One character of a whole key was wrong. The command exited with 0, and the grantor that was meant stayed a member.

## Cause

A whole key need not be a member's, so that a removal can be repeated, and can bar a `grantor add` that failed. Nothing told those cases from a typo.

## Fix

The key is still barred. If the group has no address for it, the leader then answers that it knows no such grantor, and the command exits with 3. A removal stores the address, so its repeat exits with 0.

The cost is exit 3 for a key whose addition never reached the log, or for a former member that the group has forgotten. The message says that the key is barred.

## Test

`a_key_that_no_grantor_had_is_not_called_removed_but_a_removal_can_be_repeated` in `tests/cli/operating.rs`.
