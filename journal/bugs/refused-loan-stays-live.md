# A loan that failed at its start stays live

## Found by

An independent tester of the clients.

## How it showed

Two grantors were paused for a moment. `with countdown.delegate(...)` raised `UnavailableError`, which said to try later. The delegation committed when they woke, and the borrower read under it.

## Cause

The leader had logged the command, and could not say whether it would commit. The id comes only with the answer.

## Fix

In part. `grant`, `delegate` and `top-up` now say that such a call may yet take effect, and how to find out. Python passes that on.

## Still open

Nobody revokes it. No caller can learn the outcome while the majority is away, so it must either wait without a bound or leave that to somebody later. These were not built:

- To revoke the holder's new capabilities afterwards would also end those of another block that lends to the same device.
- To repeat the call for longer only moves the moment.
- To lend from a capability that the lender first gives itself makes an id known in time. But that costs every loan a leaf and a level, and its revocation still needs the majority.

## Test

`faults::a_delegation_that_may_yet_take_effect_says_so` in `tests/cli`. `scripts/known-bugs/reading/refused-loan-stays-live.py` is an expected failure.
