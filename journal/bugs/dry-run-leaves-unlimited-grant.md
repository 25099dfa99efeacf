# An interrupted `grant --dry-run` left a capability that outlived the ownership

Area: access. State: fixed.

## Found by

An independent tester of capabilities, counts and rights.

## How it showed

An owner with no copy pressed Ctrl-C while the command listed the share. It kept a grant of 2^53 reads, and read under it after `owners --remove`.

## Cause

To list a share, an owner grants it to itself, and revokes that only if the command runs to its end.

## Fix

What an owner granted to itself ends with its role. See [What ends with a role](../what-ends-with-a-role.md). Until then the leftover gives nothing that the owner could not take anyway. It still shows in `caps`, and keeps its version from `prune`, until it is revoked.

## Test

`a_former_owner_keeps_nothing_that_it_gave_itself_and_its_grants_stop_following` in `crates/ledger/tests/ledger/endings/roles.rs`. `a_former_owners_grants_are_named_or_ended` in `tests/cli/receipts/endings.rs`.

## Tried and dropped

Catching Ctrl-C. It was not built: it does nothing for a kill or a lost connection.
