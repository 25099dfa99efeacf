# A busy share outruns the look-up of a path

Area: access. State: open.

## Found by

A [second independent tester of the core](../testers-after-0-8.md), on release 0.8.

## How it shows

Beside a farm, `revoke --share --path` and `grant --path` fail with 6 on any device but the publisher. Each looks its path up in the version that was newest a moment ago, and gives up if that is replaced. The path is a link here, so a `revoke` that fails so leaves the grant of its target live.

Beside a farm, `access SHARE LINK` at times leaves out all who read the link's target, and exits with 0. Only a note on stderr says that the path "may be a link or a typo". The JSON has no sign of it.

## Cause

From reading release 0.8. `search_newest` (`src/commands/spelling.rs`) and `as_owner` (`crates/publisher`) ask for the newest root, and then for a look-up of that root, once. Only `grant --passes` tries again, and `Access::run` only notes the failure.

## Fix

None has been tried yet. The rule that a fix must keep:

> A look-up that is outrun asks again.

## Test

`scripts/known-bugs/access/busy-share-fails-revoke-and-grant-by-path.py` and `scripts/known-bugs/access/access-misses-readers-of-a-busy-share.py` are expected to fail. It depends on timing, so a pass does not fail CI.
