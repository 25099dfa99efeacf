# A plain `put` of an unchanged copy brought back a deleted file

Area: writes. State: fixed.

## Found by

An independent tester of editing.

## How it shows

The owner deletes a bid. An artist whose copy is from before that has changed nothing, and puts the folder. The bid is back, with exit 0. A `--trim` did the same for a deleted frame.

## Cause

With no edit in the folder, or within a trim, untouched files were sent as if they were new.

## Fix

In a folder's `put`, an untouched fetched file passes only as a repeat. One file can still be put back by name. Giving every file of a plain `put` its base was rejected: under an edit grant that would replace others' files with no `--replace`.

## Test

`editing::putting::a_fetched_file_that_nobody_has_touched_is_not_brought_back`.
