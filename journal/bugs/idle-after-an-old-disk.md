# Idle after an old disk

Area: command. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

`devices --idle` lists busy devices after one grantor of three comes back with an old disk.

## Cause

`ContactBook::load` trusts an old file's `began_ms`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/operator/idle-after-an-old-disk.py` shows it.
