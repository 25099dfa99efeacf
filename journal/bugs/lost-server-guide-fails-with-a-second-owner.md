# The guide to a lost server fails if the share has a second owner

Area: restore. State: open.

## Found by

An independent tester who worked a studio's week from the manual, on release 0.8.

## How it shows

The lost server's share has a second owner, such as a supervisor. docs/guides/server-is-lost.md says to give `--transfer-to admin` even then, and that `admin` can then grant. But `admin` does not become an owner, so the guide's `grant --version`, which the receipt advises too, fails with an error about listing versions.

## Cause

From reading release 0.8. `--transfer-to` moves only shares with no other owner, and the guide has no `owners --add`.

## Fix

None has been tried yet. The rule that a fix must keep:

> Each guide works word for word, also with two owners.

## Test

`scripts/known-bugs/restores/lost-server-guide-fails-with-a-second-owner.py` is expected to fail.
