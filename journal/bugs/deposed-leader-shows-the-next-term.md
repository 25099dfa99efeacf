# A deposed leader's status can show it leading its successor's term

Area: grantors. State: fixed.

## Found by

The independent fault check: `one_leader`, once in six runs on a busy machine.

## How it showed

A leader was paused for a second. As it woke, one answer to `status` had the role of leader and the next term. Every grantor's log, its own too, named the same other leader for that term.

## Cause

`status` read the role and the term from Raft's metrics at two moments.

## Fix

It reads both at once. No test forces the moment between them.
