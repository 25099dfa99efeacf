# Leaves that a removed owner added stay

## Found by

An independent tester of the core.

## How it shows

An owner raised another's capability from 1 leaf to 1,001, and was removed. The limit stayed, and the receipt did not name it. The holder gets no further read or path, but can delegate, and so has a larger worst leak.

## Cause

Only added reads are recorded for [the end of a role](../what-ends-with-a-role.md#top-ups).

## Why it is open

No time. A limit cannot fall below the leaves in use or a child's limit, so a mend would revoke other owners' jobs in new cases.

## Test

`scripts/known-bugs/core/added-leaves-outlast-removal.py`, an expected failure.
