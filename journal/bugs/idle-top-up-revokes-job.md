# Taking back a top-up can revoke a job that used none of it

Open.

## Found by

An independent tester of the fixes to roles. [The fix of top-ups](top-up-outlasts-its-owner.md) brought it.

## How it showed

The studio granted 40 reads, and a contractor added 1,000. The job read 10 files, and the contractor was removed. The job was revoked, as 48 spare units rested on a peer. 14 s later its count would only have been lowered.

## Cause

A count is lowered only by units that are free. The ledger cannot tell whether those on a peer are spent.

## What was considered

| Option | Against it |
|---|---|
| Take what is free, and leave the rest | The leaver's units come back and can be read for good, and no receipt counts them |
| Wait for the units before removing | Whoever keeps reading delays a removal |
| Keep the rest as a debt that returning units pay | Right, but it changes how every unit is settled, and the models with it. There was no time |
| Undo the fix | A removed owner's reads lasted, which is worse |

So access ends. The receipt names the capability, and no longer says that it must have used the reads.

## Test

`scripts/known-bugs/core/idle-top-up-revokes-job.py`, an expected failure.
