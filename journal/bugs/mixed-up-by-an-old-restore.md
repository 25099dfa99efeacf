# Shares that a restore by release 0.4 mixed up stay so

Area: restore. State: open.

## Found by

A reader of the fix to [restores](../restores.md).

## How it showed

It was not run. That release gave a lost share's number to a new one, and a home filed both under that number.

## Cause

Its restore recorded nothing of the group that it came from.

## Fix

None is possible. What tells the two shares apart is the group that gave the number out, and neither the ledger nor the homes of that release have it. A restore by this release records it.

## Test

None can exist. The state takes a restore by the old program, which the repository does not have, and this release cannot be brought into it. Stored homes would not help, as no later program could tell the right answer from them.
