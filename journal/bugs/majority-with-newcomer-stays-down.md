# A member that missed a replacement makes no majority with the newcomer

Area: grantors. State: open.

## Found by

An independent tester of the core.

## How it shows

One member is down while another is replaced. The third fails, and the first returns. It and the newcomer run, and the group stays down until its founder names it in `grantor add`.

## Cause

It refuses the newcomer's key, and nobody that it knows is left to name that key.

## Why it is open

Entries are not signed, so it cannot tell the newcomer from a stranger with a made-up log. A mend needs signed changes of members, for which there was no time.

## Test

`scripts/known-bugs/core/majority-with-newcomer-stays-down.py`, an expected failure.
