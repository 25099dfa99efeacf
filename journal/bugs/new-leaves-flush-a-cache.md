# A holder can flush a cache by delegating to itself

Open.

## Found by

An independent tester of the core.

## How it shows

With a count of 1, a holder delegated, asked, hung up and revoked in a loop. The on-demand mirror fetched all 95 files, and no unit was paid. No byte reached the holder.

## Cause

The bound of 16 unpaid fetches is kept for each capability, and a new one costs nothing.
The bound also starts anew when a count runs out, since [refused misses are waived](refused-misses-are-charged.md). Another tester topped a job up by two at a time, and it caused 267 fetches for 39 units.
Counting those would bring back the wrong charge, which fails honest jobs. Whoever can top a capability up could issue a new one anyway.

## Why it is left

No fix was built. A debt for each holder would have one job's kills charge or shut out the device's other jobs, and both earlier changes to this rule brought such a bug.
A debt for each root grant would do that to a whole show. The loop is in the audit trail, and `revoke --holder` ends it.

## Test

`scripts/known-bugs/sharing/new-leaves-flush-a-cache.py`, and `top-ups-flush-a-cache.py` beside it.
