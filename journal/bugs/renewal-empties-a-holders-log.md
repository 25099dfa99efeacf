# A renewal empties a holder's `log`

Area: access. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

A holder follows a share through three changes, and its `log` lists them. The owner renews the capability, as is advised after a peer's crash. `log` now lists none of them, and exits with 0.

## Cause

From reading release 0.8. A renewal counts as a new grant for `is_since_grant` in `crates/ledger/src/views/history.rs`.

## Fix

None has been tried yet. The rule that a fix must keep:

> A renewed capability sees all that the one before it saw.

## Test

`scripts/known-bugs/history/renewal-empties-a-holders-log.py` is expected to fail.
