# A job that fetched its whole shot cannot replace an earlier try's frames

Area: writes. State: fixed.

## Found by

An independent test of [the fix for a colleague's new file](put-replace-takes-a-new-name.md). It is new since 0.7.

## How it showed

A job fetches a pinned version of its shot, and renders inside that folder. An earlier try has delivered frames since that version, under another capability. `put --replace` exits with 2. So it does in a scratch folder that once fetched the shot, and was emptied in place.

## Cause

Two artists who both make `v2.nk` leave the same record, and send the same command.

## Fix

A folder that has fetched no file in the capability's paths is no copy of anything there, so its `--replace` is the plain one. A job whose fetched version has files where it may write cannot be told from an artist, and needs `--allow-revert`. See [exact bases](../exact-bases.md).

## Test

`editing::bases::a_job_that_has_fetched_nothing_where_it_writes_replaces_an_earlier_try`.
