# `unshare` said that a whole folder lacked its files

Area: pruning. State: fixed.

## Found by

An independent tester of the fixes to stores.

## How it showed

The shared folder was on a FUSE disk that gives a file's time as its time of change. `unshare` rightly did not count on it, but said that it no longer had the files. A first mend named both reasons at once.

## Cause

The check answered only yes or no.

## Fix

After a no, `unshare` asks whether the files could be served, and says which it is.

## Cost and limits

A refusal may read touched files a second time.

## Test

`unshare_says_whether_the_files_are_gone_or_only_cannot_be_counted_on` in `tests/cli/pruning/last_copies.rs`.
