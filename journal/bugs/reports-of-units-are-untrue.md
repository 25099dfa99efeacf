# Three reports of units were untrue

Area: command. State: fixed.

## Found by

An independent tester of capabilities, counts and rights.

## How it showed

The audit row of `remove` said 0 outstanding when its receipt said 48. A repeat of `unshare --revoke` said 0 while 48 were out. `caps` showed 997 reads left for a pooled child whose pool was used up.

## Cause

The first two printed a default. `caps` worked its figure out for itself, from the ceiling.

## Fix

The row of a removal prints no figure: the rows of its revocations have them. A repeated `unshare` works its receipt out. `caps` and `access` take what is left from one function of the ledger.

## Test

`a_repeated_unshare_tells_what_is_still_out` and `a_pooled_capability_has_no_more_left_than_its_pool` in `crates/ledger/tests/ledger/endings/reports.rs`. `remove_says_which_roles_ended_and_tells_the_truth_when_repeated` in `tests/cli/receipts/endings.rs`.
