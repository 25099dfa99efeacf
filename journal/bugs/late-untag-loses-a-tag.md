# A late `tag --delete` or `unshare` undoes a later command

Area: pruning. State: fixed.

## Found by

A second independent tester of the core, on release 0.8.

## How it shows

`tag --delete` failed in an outage and was repeated, and the tag was made again. TCP then delivered the first copy from its closed socket. The tag went, and the next prune took its version. A late `unshare --revoke` ended a later share of that name in the same way.

## Cause

[The floors of late commands](../commands-that-arrive-late.md) go by a table whose last arm took all the rest. Tags came later, and fell into it.

## Fix

The table has no such arm, so a new command does not compile until someone has judged it. Going through them all also gave floors to `grantor require` and to leaving files to mirrors.

A tag is a setting. `unshare` is an ending, and only a publication that begins the share anew counts as the gift. If every version did, a busy watch could hold off its own device's `unshare`. Only the leader keeps floors, so the fix needs no new format.

## Test

In `crates/grantor/tests/group`: `late::a_late_ending_takes_no_tag_or_share_that_was_made_again`, and `versions_of_a_live_share_do_not_hold_off_its_end` for the other side.
