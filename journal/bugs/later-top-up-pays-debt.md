# A later top-up can pay for a removed owner's reads that a peer lost

Open. No mend was found that is safer than the bug.

## Found by

An independent tester of the last fixes. [Debts](idle-top-up-revokes-job.md) brought it. Before them the job was revoked.

## How it shows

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

## Test

`scripts/known-bugs/core/later-top-up-pays-debt.py`, an expected failure. It needs the units to rest on the mirror at its kill, so it depends on timing.
