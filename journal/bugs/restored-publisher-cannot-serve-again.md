# A publisher that a restore did not trust serves again only once it shares again

Open, with no time to mend it.

## Found by

An independent tester of the last fixes. [The fix of untrusted publishers](restore-trusts-removed-publisher.md) brought it.

## How it shows

A share had two owners, and its publisher was left out of `--trust`. `owners --add` did not give that device its appointment back, and `mirror add` exited 2, saying that it serves the version in place. `grant --version` exited 6 until it shared again. Nothing is lost.

## Cause

Only a publication appoints a publisher. A sole owner's `serve` makes one by itself after a restore, and one of several owners does not.

## What was considered

`mirror add` could accept a publisher that has no appointment, but nothing expects a publisher that is appointed to only some paths. Undoing the fix would send readers to a device that may have been removed, which is worse.

## Test

`scripts/known-bugs/core/restored-publisher-cannot-serve-again.py`, an expected failure.
