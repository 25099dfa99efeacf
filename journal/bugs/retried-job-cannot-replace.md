# A job that fetched its whole shot cannot replace an earlier try's frames

Area: writes. State: open.

## Found by

An independent test of [the fix for a colleague's new file](put-replace-takes-a-new-name.md). It is new since 0.7.

## How it showed

A job fetches a pinned version of its shot, and renders inside that folder. An earlier try has delivered frames since that version, under another capability. `put --replace` exits with 2. So it does in a scratch folder that once fetched the shot, and was emptied in place.

## Cause

Two artists who both make `v2.nk` leave the same record, and send the same command.

## Fix

None was built. The job passes if it renders outside the fetched folder, as `run --output` does. An option that says "replace unseen" would end it, and [a plain copy](plain-copy-replaces-all.md) needs the same one.

## Test

`scripts/known-bugs/writes/retried-job-cannot-replace.py` is expected to fail.
