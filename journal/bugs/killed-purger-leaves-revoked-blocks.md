# A killed `purge-cache` leaves revoked blocks

Area: reading. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

A job reads a plate through `run`, and ends. A scheduler kills all of the job's processes, `purge-cache` among them. The job's capability is revoked. Its blocks are to go within ten minutes of the reader's end, but nothing is left to delete them.

## Cause

From reading release 0.8. Only `purge-cache` deletes them, and it stays in its job's control group.

## Fix

None has been tried yet. The rule that a fix must keep:

> A block's end does not depend on one process that may be killed, replaced or overtaken.

## Test

`scripts/known-bugs/readers/killed-purger-leaves-revoked-blocks.py` is expected to fail. It is heavy, so CI does not play it.
