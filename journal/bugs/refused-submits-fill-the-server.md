# Refused submits leave their files on the server

Area: writes. State: open.

## Found by

An independent tester, from a lead about a studio's week.

## How it shows

A colleague submits a file while an artist's `submit` of it is under way. Hers is refused, and she starts again. After five such rounds, five staged files hold 150 MiB, and `prune` frees none.

## Cause

Staged files go only with their capability, and an edit capability lasts for the show.

## Fix

None was built. A newer try at the same path could delete the older one. But a staged name is a hash of path and content, so the receiver would have to log each path. Until then, revoke the capability and grant another.

## Test

`scripts/known-bugs/writes/refused-submits-fill-the-server.py` is expected to fail.
