# A later top-up can pay for a removed owner's reads that a peer lost

Area: access. State: fixed.

## Found by

An independent tester of the last fixes. [Debts](idle-top-up-revokes-job.md) brought it. Before them the job was revoked.

## How it showed

A removed owner's reads rested on a killed mirror. Another owner added 40, and the job read at the publisher. It got 1 of 35 reads.

## Cause

A debt belongs to a count, and any free unit pays it when a window settles. The mirror's units were then forfeited.

## What was tried

Writing off first what cannot come back mends only the case in which the job does not read meanwhile. Paying only with returned units would still take a healthy peer's spare ones.
The debt would have to belong to the lines that were open at the removal, and to a fallen leader's credit.

Three smaller changes were thought through, and not built. Each can give a removed owner's reads back, where the bug only withholds some.

| Change | Against it |
|---|---|
| A top-up forgives the debt | A top-up of one read would free up to 64 of the leaver's for each leaf |
| Spare as many free units as were added since | Units are alike, so the leaver's that come back would be spared while the new ones are on a peer |
| Refund what was paid when the window is forfeited | Forfeited units may have been served, and the debt's record is gone by then |

Two more were weighed for the mend:

| Change | Against it |
|---|---|
| Let only a grant's issuer and administrators top it up | It takes a documented right from every other owner. An administrator's top-ups, and those from before, must still be taken back |
| Refuse a top-up while the count owes | A dead mirror would then stop the job |

## Fix

Once it is topped up again, a count pays last: only what it owes beyond all the units that are still out. Forfeited units are written off the debt at once.
So the new reads pay only for owed ones that were served. The leaver's units can come back and be read before they are paid for, but the debt stands meanwhile, and the wait of the removal counts them.
A count with no later top-up still pays first, which leaks less.

## Cost

While a job that was topped up again keeps units on peers without a pause, part of its debt can stay open, and `remove --wait` goes on counting its window.

## Test

`a_later_top_up_pays_only_for_owed_reads_that_were_served` and a property test in the ledger's `endings/top_ups.rs`, which passed 20,000 cases. The tester's script got 35 of 35 reads, and those tests replace it.
