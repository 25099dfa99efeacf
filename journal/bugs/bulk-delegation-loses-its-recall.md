# Bulk delegation loses its recall

Area: counts. State: fixed.

## Found by

An independent tester of counts and revocation.

## How it showed

A parent with 20,120 reads left is being read. A delegation of 20,000 to 4,000 holders is made and undone three or four times, and then exits 5. It leaves up to 16,000 revoked records. With 500 holders it works.

## Cause

`allocator/src/commands.rs`, `recall_for`, ends the wait at the first slice, so the peer gets a new reserve. `ledger/src/granting/bulk.rs`, `may_finish`, then lacks the units.

## Fix

While a delegation is under way, its count gives [no spare units](../units-that-may-return.md#a-delegation-that-takes-several-entries) unless it has plenty.

## Test

`a_reader_gets_no_spare_units_that_a_delegation_under_way_will_need`, in the ledger's `returning.rs`.
