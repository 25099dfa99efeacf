# A pooled child was told of no peer

Area: counts. State: fixed.

## Found by

An independent tester that checked the record of clients' requests.

## How it showed

Two pooled children shared a count. The first had units at a peer that froze. The second used up the rest, and was told that its units were held by peers that do not answer, with an empty list. The advised renewal did not help.

## Cause

The client named the peers that hold the capability's own units. These were its sibling's.

## Fix

The group's view of a pooled capability also names who holds the units of the nearest count above it that has none free. The refusal names those too, and advises a top-up of the pool.

## Cost

One more field in the answer, and a search of the pool's open lines while it is dry.

## Test

`a_pooled_child_is_shown_who_holds_the_rest_of_a_count_that_has_run_dry` in `crates/ledger/tests/ledger/refills.rs`, and `a_held_window_names_its_holders_without_flooding_the_group` in `crates/client/tests/client/reads.rs`.

## Tried and dropped

Adding them to `held_by`. Reports and checkers take that for the capability's own units.
