# Write reserve exceeds its writes

Area: counts. State: open.

## Found by

An independent tester of clients' records under faults.

## How it showed

A receiver crashes while a job puts empty files. A capability that used 165 units in all forfeits up to 470. The eighth and the 1,024 were not passed.

## Cause

`budget/src/stock.rs` counts each unit that is taken as a recent read, also one that is put back. `receiver/src/delivery.rs`, `begin`, takes one that an empty file does not spend. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/faults/write-reserve-exceeds-its-writes.py` shows it.
