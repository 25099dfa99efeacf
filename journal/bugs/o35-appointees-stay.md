# A removed device's owner and mirror kept reading

Area: access. State: fixed.

## Found by

An independent tester who tried the known issues on the real programs.

## How it showed

A co-owner added an owner and a mirror, and was removed. Both got the next version.

## Cause

`remove` only named the roles that the leaver had given, from the audit trail.

## Fix

It ends them, unless there is an heir. See [What ends with a role](../what-ends-with-a-role.md).

## Test

`a_removal_ends_the_roles_that_the_leaver_gave_a_slice_at_a_time` in `crates/ledger/tests/ledger/endings/roles.rs`. `remove_says_which_roles_ended_and_tells_the_truth_when_repeated` in `tests/cli/receipts/endings.rs`.

## Cost

Removing the administrator who set a group up now needs `--transfer-to`, or the others lose the roles that it gave them.
