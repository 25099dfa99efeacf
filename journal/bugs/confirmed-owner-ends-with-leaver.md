# An owner ends with whoever added it first

## Found by

An independent tester of the core.

## How it shows

A contractor added an owner, and the studio then added it too. `remove` of the contractor ended that role and its following grants, and said so.

## Cause

Adding a device that is an owner already does not make one its giver.

## Why it is open

Counting a repeat, as for mirrors, was considered and not built. Two devices that a leaver added could then keep each other, which is worse than ending a role that can be given again.

## Test

`scripts/known-bugs/core/confirmed-owner-ends-with-leaver.py`, an expected failure.
