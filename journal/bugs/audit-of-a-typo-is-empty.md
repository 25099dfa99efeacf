# Audit of a typo is empty

Area: access. State: open.

## Found by

An independent tester of counts and revocation.

## How it showed

`audit --device`, `--team` or `CAP` with a typo exits 0, with no rows and no note. That looks as if nothing was read. docs/commands.md gives exit 3.

## Cause

`ledger/src/trail_query.rs`, `audit_page`, checks only the share's name. This comes from reading the code.

## Fix

None yet. [The rule for emptied folders](../emptied-by-facts.md) says why it leaves this case.

## Test

`scripts/known-bugs/counts/audit-of-a-typo-is-empty.py` shows it.
