# A read is told "overloaded" early in an outage

## Found by

The fault audit, once it judged the reason of every refusal.

## How it showed

With seed 101, beside other load, 33 of about 700,000 refusals failed `refusals_are_true`. In one outage 72 reads were told "overloaded" 2.1 to 2.6 s after the majority was lost.
The audit allows 2 s. Every other check passed.

## Cause

Not traced. Only a commit shows a majority, so for a while a peer cannot tell a lost one from a slow one. Why that took over 2 s here is not known.

## Fix

None yet. Both reasons exit with 6. The audit's limit was left as it is.

## Test

`python3 scripts/fault-audit 101`. It depends on timing, and is not part of CI.
