# Bulk delegation loses its recall

Area: counts. State: open.

## Found by

An independent tester of counts and revocation.

## How it showed

A parent with 20,120 reads left is being read. A delegation of 20,000 to 4,000 holders is made and undone three or four times, and then exits 5. It leaves up to 16,000 revoked records. With 500 holders it works.

## Cause

`allocator/src/commands.rs`, `recall_for`, ends the wait at the first slice, so the peer gets a new reserve. `ledger/src/bulk.rs`, `may_finish`, then lacks the units. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/bulk-delegation-loses-its-recall.py` shows it.
