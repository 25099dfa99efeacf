# Served figures lag

Area: access. State: fixed.

## Found by

An independent tester of counts and revocation.

## How it showed

At 2 reads a second, `show` leaves out reads for 6 s. `usage` and `audit` have the same figures.

## Cause

`budget/src/line.rs`, `urgency`: a line with no reserve reports only after 12 reads or a pause.

## Fix

Every reader's line reports a second after its first unreported read, at the next tick of 250 ms. So do the lines of mirrors' own fetches, at a source that has up to 32 of them.

Beyond that they report only as their units run low, and within 10 s of their last fetch. [The model of the target](../a-fleet-on-a-paused-clock.md) has up to 160,000 such lines. If each reported every second in which it is used, that would by our estimate be several times the leader's present work. It was not run.

A reader of 1 to 12 reads a second now costs up to one report a second, where it cost one for 12 reads.

## Test

`the_ledger_lacks_no_read_for_much_over_a_second_at_any_rate`, in the budget's `stories/resting.rs`.
