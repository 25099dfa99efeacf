# A loan that failed at its start stays live

Area: access. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

Two grantors were paused for a moment. `with countdown.delegate(...)` raised `UnavailableError`, which said to try later. The delegation committed when they woke, and the borrower read under it.

## Cause

The leader had logged the command, and could not say whether it would commit. The id comes only with the answer.

## Fix

[The request is named before it is sent](../naming-a-request.md), and the lender's next command revokes it. These were not built:

- To revoke the holder's new capabilities afterwards would also end those of another block that lends to the same device.
- To repeat the call for longer only moves the moment.
- To lend from a capability that the lender first gives itself makes an id known in time. But that costs every loan a leaf and a level, and its revocation still needs the majority.

That left the loan readable from its commit until that next command, which may never come. The bug was called fixed, and an independent tester of the known issues showed it unchanged. Now [a loan works only once its issuer has confirmed it](../confirming-a-loan.md).

## Test

`tests/cli/receipts/requests.rs`, the ledger's `endings/requests.rs` and `endings/confirming.rs`, and `test_a_loan_that_fails_at_its_start_is_named_and_gives_way_to_the_next` in Python.
