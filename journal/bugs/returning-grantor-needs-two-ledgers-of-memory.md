# A returning grantor needs the memory of two ledgers

Area: grantors. State: open.

## Found by

An independent tester of the grantors at their limits, on release 0.8.

## How it shows

A grantor that was off for a while dies at each start, in memory that is ample for the other two. All three grantors may use 1,200 MiB, and hold a million live capabilities, for which docs/grantors.md gives 0.9 to 1 GiB. One is stopped, and 480,000 jobs start and end meanwhile. When it is started again, it loads its own ledger, and then the leader's snapshot beside it. It runs out of memory, and does the same after each restart.

## Cause

From reading release 0.8. `Machine::install_snapshot` (`crates/grantor/src/raft/machine.rs`) loads the new ledger beside the old one, and stores the snapshot only after that. So each restart begins from the old ledger again.

## Fix

None has been tried yet. The rule that a fix must keep:

> A grantor that fits its machine can also catch up on it.

## Test

`scripts/known-bugs/grantors/returning-grantor-needs-two-ledgers-of-memory.py` is expected to fail. It is heavy, so CI does not play it.
