# Adding beside a hung leader stops reads

Area: grantors. State: fixed.

## Found by

An independent tester of the core.

## How it showed

The leader's disk hangs, and reads go on. `grantor add`, the first step of replacing it, takes 6 to 27 s, and steady reads are refused. Removing it first refused none, in one run.

## Cause

A grantor stored each new roster in its home from the thread that runs Raft. On a hung disk that write stopped the leader altogether.

## Fix

Rosters are stored by a thread of their own. The leader also [gives way](hung-leader-stops-the-group-later.md), but that alone would leave its first seconds open.

## Test

`a_grantor_is_added_although_no_member_gets_to_store_the_new_roster` in `crates/grantor/tests/group/trouble.rs`.
