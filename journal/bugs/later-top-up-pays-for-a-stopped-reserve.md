# Later top up pays for a stopped reserve

Area: counts. State: open.

## Found by

An independent tester of counts and revocation.

## How it showed

A mirror dies with a reserve, and a leaver's top-up is taken back. Another owner's top-up of 100 exits 0, and gives 1 read. The other 99 never return. The bug `later-top-up-pays-debt` is back for busy readers. The journal chose this rule, but the manual states no such limit.

## Cause

`ledger/src/issue.rs`, `top_up`, and `debts.rs`, `pay_debts`: a count with a stopped line pays first. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/later-top-up-pays-for-a-stopped-reserve.py` shows it.
