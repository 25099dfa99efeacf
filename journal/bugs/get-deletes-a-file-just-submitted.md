# `get` deleted a file that was submitted while it ran

Area: get. State: fixed.

## Found by

An independent tester of editing.

## How it shows

A `get --delete` is fetching a large file, and the artist submits a new script meanwhile. The `get` deletes that from her folder. If a second `submit` was running then, it recorded that she still had it, and her next `submit --delete` deleted it from the share.

## Cause

A submitted file counts as downloaded, and the older version lacks it. `submit` also recorded every file that it had only hashed.

## Fix

`get` leaves alone each path that the copy has delivered since it chose its version. `submit` records a file that it did not send only if the record still has it. See [the rule for submitted work](../submitted-work-stays-until-mirrored.md).

## Test

`editing::submitted::an_update_leaves_alone_what_is_submitted_while_it_runs`, and `a_watch_brings_later_work_over_what_was_submitted` for the other side.
