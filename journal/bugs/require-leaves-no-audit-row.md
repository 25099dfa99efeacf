# `grantor require` leaves no row in the audit

Area: grantors. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

An administrator runs `grantor require`, which shuts out every older program. `audit` has no row of it, so nobody can tell who did that, or when.

## Cause

From reading release 0.8. The command makes no row.

## Fix

None has been tried yet. The rule that a fix must keep:

> Every command that ends somebody's access has a row in the audit.

## Test

`scripts/known-bugs/access/require-leaves-no-audit-row.py` is expected to fail.
