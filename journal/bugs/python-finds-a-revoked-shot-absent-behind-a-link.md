# Python finds a revoked shot absent behind a link

Area: python. State: open.

## Found by

An independent tester of the fixes to reading, after release 0.8.

## How it shows

A Python program reads two shots by a share's name. It reaches one through a link in the other. That one is revoked. It is to be denied, and not to look empty or absent.

## Cause

From reading. `View.has_all_of` and `LaterGrants::have` go by the path that was asked, and not by where its links lead. It is what [the fix for reading by name](python-forgets-what-a-name-stood-for.md) left.

## Fix

None has been tried yet. The rule that a fix must keep:

> A path that was granted is never absent because its grant is revoked.

## Test

`scripts/known-bugs/readers/python-finds-a-revoked-shot-absent-behind-a-link.py` is expected to fail.
