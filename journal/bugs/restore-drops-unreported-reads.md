# A restore dropped the reads that peers had not yet reported

Area: restore. State: fixed.

## Found by

An independent reader of the manual.

## How it showed

A peer reports after 12 reads, or a second. Reads that it had served and not reported at the backup were in no column of `usage` after a restore.

## Cause

A restore ends every capability, and forgot their windows.

## Fix

Those units count as forfeited, as a dead peer's do, in `usage` and in the audit trail. SERVED and FORFEITED together then bound the reads up to the backup. No backup can have the reads after it.

## Test

The test of usage in `crates/ledger/tests/ledger/fairness.rs`.

## Cost

A capability that was reading at the backup is charged up to 64 units that it may not have used.
