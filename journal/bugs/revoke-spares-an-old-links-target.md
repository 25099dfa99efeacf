# `revoke --path` spares the target of a link that release 0.7 deleted

Area: access. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

A vendor is granted the link `latest` and its target. Release 0.7 deletes the link. After the upgrade, while the publisher is off, `revoke --share show --path latest` exits with 0, and the vendor reads the target on from a mirror. The manual promises exit 6 if no peer can look the link up.

## Cause

From reading release 0.8. Release 0.7 left no trace of a deleted link, and [the fix for later ones](deleted-links-target-is-spared.md) rests on that trace.

## Fix

None has been tried yet. The rule that a fix must keep:

> Exit 0 from `revoke --path` means that no live capability covers what that path shows.

## Test

`scripts/known-bugs/access/revoke-spares-an-old-links-target.py` is expected to fail. It needs a build of release 0.7, so CI does not play it.
