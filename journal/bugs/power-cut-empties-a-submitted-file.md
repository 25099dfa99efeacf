# After a power cut, `submit` published an empty file over confirmed work

Area: writes. State: fixed.

## Found by

An independent tester of editing.

## How it shows

An artist saves and submits a script, and her laptop loses power. The file comes back empty. Her next `submit` takes that for an edit, and exits with 0.

## Cause

`submit` synced its record and not the files that the record names.

## Fix

The syncing of `share` moved to `Tree::sync` in `content`. `submit` runs it beside the upload, and `put` from a copy before it. It covers the folders of deleted files too.

## Test

`editing::disks::a_power_cut_takes_back_nothing_that_was_delivered`.
