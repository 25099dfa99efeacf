# Write reserve exceeds its writes

Area: counts. State: fixed.

## Found by

An independent tester of clients' records under faults.

## How it showed

A receiver crashes while a job puts empty files. A capability that used 165 units in all forfeits up to 470. The eighth and the 1,024 were not passed.

## Cause

`budget/src/stock.rs` counts each unit that is taken as a recent read, also one that is put back. `receiver/src/delivery.rs`, `begin`, takes one that an empty file does not spend. This comes from reading the code.

## Fix

A unit that a writer takes and does not spend is taken out of the last second's count again. A read keeps its count when it puts a unit back, as it takes the next one uncounted. No count or refill changes, only the demand that a peer reports.

## Test

`crates/budget/tests/stories/reserves.rs`, `units_that_a_writer_takes_and_gives_up_earn_no_reserve`.
