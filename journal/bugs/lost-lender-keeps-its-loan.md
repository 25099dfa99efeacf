# A Python lender's loan stays live if its machine is lost

Area: python. State: open.

## Found by

[The fix for a killed lender](killed-lender-keeps-its-loan.md), which left it.

## How it showed

A container is killed while its program is inside `with countdown.delegate(...)`. The job reads on, within its count, until somebody revokes the loan.

## Cause

Only processes beside the lender know that the loan belongs to a block, and none is left.

## Fix

None exists for a lost machine. The grantors cannot tell it from one that is cut off, and no capability may end by a clock.
A record in the home would let its next command revoke the loan after a reboot. That was not built. It needs a home that outlasts the container and can be written, and a new option of `delegate`.

## Test

`scripts/known-bugs/grantors/lost-lender-keeps-its-loan.py` is expected to fail.
