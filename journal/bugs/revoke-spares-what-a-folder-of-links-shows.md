# `revoke --path` of a folder spares what its links show

Area: access. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

`client/latest` is a link to `renders/v003`, and a vendor is granted `client` and that target, as the manual advises. The owner runs `revoke --share show --path client`. It exits with 0, names no grant that it has spared, and the vendor reads on all that `client` shows. The manual states this limit.

## Cause

From reading release 0.8. Links inside a named folder are not followed. The manual states that as a limit.

## Fix

None has been tried yet. The rule that a fix must keep:

> Exit 0 from `revoke --path` means that no live capability covers what that path shows. A receipt names what it had to leave.

## Test

`scripts/known-bugs/access/revoke-spares-what-a-folder-of-links-shows.py` is expected to fail.
