# Lost node blocks its retry

Area: publishing. State: open.

## Found by

An independent tester of writes.

## How it showed

A node falls silent amid a file. The repeat exits 6 after 9 s, and does not resume.

## Cause

`Delivery::begin`: the silent connection holds the staged file for 60 s. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/writes/lost-node-blocks-its-retry.py` shows it.
