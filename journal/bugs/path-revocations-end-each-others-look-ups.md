# Revocations by path end each other's look-ups

Area: access. State: open.

## Found by

A [second independent tester of the core](../testers-after-0-8.md), on release 0.8.

## How it shows

`revoke --share --path` ends the look-ups of other commands, whatever paths those are about. An administrator revokes 40 shots, four at a time, while a second owner grants another folder. A look-up is a grant of the whole share, so each revocation ends it. Revocations exit with 6, and spare a link's target. Grants exit with 4, and tell an owner to "ask its issuer".

## Cause

From reading release 0.8. A look-up (`with_contents` in `crates/publisher`) is a grant of the whole share, so `revoke_share` lists and ends it. Nothing asks for another.

## Fix

None has been tried yet. The rule that a fix must keep:

> A look-up that is ended asks again.

## Test

`scripts/known-bugs/access/path-revocations-end-each-others-look-ups.py` is expected to fail. It depends on timing, so a pass does not fail CI.
