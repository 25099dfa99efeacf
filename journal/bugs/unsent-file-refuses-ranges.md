# Unsent file refuses ranges

Area: people. State: open.

## Found by

An independent tester of the fixes to reading. Those fixes brought it.

## How it showed

The first read ever of a small file gets 428, at a new gateway of a new pinned capability. The manual refuses only if the device "has sent other bytes of that path".

## Cause

`small_neighbours` records up to 256 unsent files as sent. Those rows now refuse every tool's seeks, and not only five tools' resumes. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/unsent-file-refuses-ranges.py` shows it.
