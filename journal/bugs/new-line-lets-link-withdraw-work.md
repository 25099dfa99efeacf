# Any new ignore line lets a stray link withdraw published files

## Found by

An independent tester of the last fixes, at ff09c4dc.

## How it showed

A stray link led a pattern to published files, and the watch waited. After `*.bak` was added to `.countdownignore` it excluded those files, and they stayed out when the link had gone. This came with [the search behind links](exclude-through-link-exposes.md).

## Cause

`has_new_rules` is true for any change of the rules, and not only for the pattern that leads through the link.

## Fix

None was built, for lack of time. Never excluding published files would end it, but a line that was written to withdraw a file through a link would then leave it readable. The files stay in the owner's folder.

## Test

`scripts/known-bugs/sharing/new-line-lets-link-withdraw-work.py`, which is expected to fail.
