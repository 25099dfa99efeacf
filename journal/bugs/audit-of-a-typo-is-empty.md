# Audit of a typo is empty

Area: access. State: fixed.

## Found by

An independent tester of counts and revocation.

## How it showed

`audit --device`, `--team` or `CAP` with a typo exits 0, with no rows and no note. That looks as if nothing was read. docs/commands.md gives exit 3.

## Cause

`ledger/src/views/trail_query.rs`, `audit_page`, checks only the share's name.

## Fix

An id that was never issued exits 4, as in `show`. A trail with no row exits 3 if its device or team is unknown. Checking the name first would have hidden the rows of an invitation that was cancelled.

## Test

`an_audit_of_what_the_group_never_knew_is_refused`, in `tests/cli/receipts/blame.rs`.
