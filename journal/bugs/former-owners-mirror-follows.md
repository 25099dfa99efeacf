# A former owner's mirror got every later version

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

`owners --remove` said "revoked 0 capabilities", and the leaver's second machine copied the next version.

## Cause

Only `remove` judged the roles that a device had given.

## Fix

`owners --remove` judges the mirrors of that share in the same way, and names those that end and those that stay. See [what ends with a role](../what-ends-with-a-role.md).

## Test

`crates/ledger/tests/ledger/endings/roles.rs`, `a_former_owners_mirrors_end_unless_they_are_kept_or_handed_over`, and the random test beside it.

## Tried and dropped

Ending the owners that it added as well. The command prints every owner, and a share is handed over by adding one and leaving.
