# A delegation was refused for units that rested on a peer, however often it was repeated

Area: counts. State: fixed.

## Found by

Two independent testers: one who checked clients' records, and one of storms.

## How it showed

A parent was read twice a second. Thirty tries to delegate all but 30 of what it had left each exited 5. `top-up` from it failed too.

## Cause

The refusal recalled the units once, and left nothing waiting. A line in use gives back half, and the leader filled it up again with the same answer.

## Fix

The command waits as a parked line does (`allocator/src/wanted.rs`). Its count is contended meanwhile, so each report is answered with another recall, and with no spare unit.
It is refused as soon as the reports show that the units were spent, or after 2 to 3 s if their peer is silent. Nothing of this is replicated, and the ledger's rules are as they were.
Only a sender that may draw on the count now causes a recall.

## Test

`a_delegation_waits_for_the_resting_units_whether_or_not_the_reader_goes_on` and `a_delegation_is_refused_if_the_units_were_spent_or_their_peer_is_silent` in `crates/budget/tests/stories/resting.rs`.
