# A former owner read new versions through a grant that it had made

Area: access. State: fixed.

## Found by

An independent tester who tried the known issues on the real programs.

## How it showed

An owner granted `--follow` to a second device of its own. After `owners --remove`, which named nothing, that device read the next version.

## Cause

Only the following capabilities that the leaver itself held were revoked.

## Fix

The following grants that it made are revoked too, unless `--keep-grants` is given. The command prints a receipt and names each grant that stays. See [What ends with a role](../what-ends-with-a-role.md).

## Test

`a_former_owner_keeps_nothing_that_it_gave_itself_and_its_grants_stop_following` in `crates/ledger/tests/ledger/endings/roles.rs`. `a_former_owners_grants_are_named_or_ended` in `tests/cli/receipts/endings.rs`.

## Tried and dropped

Refusing while the leaver has live grants. A command that ends access should not wait for a choice.
