# After a restore or a lost server, a mirror's limit binds nobody

Area: mirrors. State: open.

## Found by

A [second independent tester of the operator's tools](../testers-after-0-8.md), on release 0.8.

## How it shows

A mirror allows an owner 1 MiB. A restore does not trust that owner, and it gets its rights back as docs/backups.md says. Neither `--bytes` nor `mirror deny` binds it any more.

The guide to a lost server, with `--bytes` on its `mirror allow`. The copy stays charged to the removed server. So the new one passes its limit, and `mirror deny` says that the peer no longer mirrors for it, and ends nothing.

## Cause

From reading release 0.8. The copy is charged to another sponsor than its owner. After a restore, `take_over_unaccepted` (`crates/ledger/src/mirroring/consent.rs`) makes that the administrator, who has no limit. After a lost server it stays the removed device, and `withdraw_denied` knows only it and its heir.

## Fix

None has been tried yet. The rule that a fix must keep:

> A mirror's consent binds whoever publishes to it now.

## Test

`scripts/known-bugs/restores/restore-lifts-a-mirrors-limit.py` and `scripts/known-bugs/restores/replaced-server-escapes-its-limit.py` are expected to fail.
