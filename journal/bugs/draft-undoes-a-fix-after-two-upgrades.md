# An old draft undoes a fix that release 0.6 fetched, once 0.7 has shared the folder

Area: publishing. State: open.

## Found by

What [the fix for records of release 0.6](draft-undoes-a-fix-that-0-6-fetched.md) left.

## How it showed

An owner's folder fetched another owner's fix under release 0.6, and was shared under 0.7. A draft from a backup is then put in the fix's place, with its old date. `share` exits with 0, and readers get the draft.

## Cause

Release 0.7 gave the record its own form, and left the rows as the folder's own work. Nothing tells them from rows that the folder did publish.

## Earlier attempts

See that fix. A plain `get` of the newest version into the folder marks the rows, and ends it. `get --delete`, which was advised, is refused unless the folder is behind.

## Why the rest has no fix

Release 0.7 has already overwritten the fact. Its record of such a folder equals that of a folder which published those files itself, and there putting an older file back is an edit that needs no option. Doubting every row of a record from 0.7 would ask that of every upgraded owner, to guard the few that fetched under 0.6.

## A second reading

Not agreed. The folder's record has lost the fact, but the home has not: `get` keeps its own record in `cache/copies`, and the script's homes have one. A row whose content that record marks as downloaded could count as fetched. That fails only if the cache was cleared, or another device fetched. It was not built.

## Test

`scripts/known-bugs/operator/draft-undoes-a-fix-after-two-upgrades.py` is expected to fail. It starts from homes that the two releases recorded.
