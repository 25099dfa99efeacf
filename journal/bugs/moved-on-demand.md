# After the grantors moved, an on-demand mirror never fetched for a new share

Area: on-demand. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The mirror cached nothing in 70 s, and `status` said `serving`.

## Cause

Its second link copied the roster once, and did not dial while idle.

## Fix

A second link takes over each change of the first link's roster.

## Test

`a_second_link_that_was_idle_knows_the_members_that_the_first_has_heard_of` in `crates/grantor/tests/group/trouble.rs`.
