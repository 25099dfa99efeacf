# Later top up pays for a stopped reserve

Area: counts. State: fixed.

## Found by

An independent tester of counts and revocation.

## How it showed

A mirror dies with a reserve, and a leaver's top-up is taken back. Another owner's top-up of 100 exits 0, and gives 1 read. The other 99 never return. The bug `later-top-up-pays-debt` is back for busy readers. The journal chose this rule, but the manual states no such limit.

## Cause

`ledger/src/granting/issue.rs`, `top_up`, and `debts.rs`, `pay_debts`: a count with a stopped line pays first.

## Fix

After a top-up, a debt is paid with [what comes back from stopped lines](../units-that-may-return.md#a-debt-on-a-stopped-line), and no longer with the new units.

## Test

`a_later_top_up_does_not_pay_for_a_stopped_reserve_and_that_reserve_is_never_read`, in the ledger's `returning.rs`. The model of reserves has the same rule.
