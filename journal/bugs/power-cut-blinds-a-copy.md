# After a power cut, `put --replace` took a copy for a folder that had fetched nothing

Area: writes. State: fixed.

## Found by

An independent review of the code, confirmed on real processes.

## How it shows

An artist's home on XFS loses power just after her `get`. Her index comes back empty. Her `put --replace` then has no bases, and overwrites a colleague's work.

## Cause

The index was never synced, and an empty one meant "no file" where a missing one meant "not known".

## Fix

A download syncs the index at its end, and a rewriting is synced before it takes the name. One with no first row counts as missing. The marks of the files that are put count too, so lost rows permit nothing. That is one more sync for each `get` and `submit`.

## Test

`editing::putting::an_index_that_has_lost_rows_permits_no_more_than_a_whole_one`.
