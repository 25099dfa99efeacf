# `grantor add` could fail to bring back a member that the majority needed

Area: grantors. State: fixed.

## Found by

An independent tester of the core.

## How it showed

A member was down while both others were replaced, and one of the new ones failed. In about half of the runs the first `grantor add` gave no answer, and the group stayed down.

## Cause

The member learned the new keys from `add`, and voted. It then copied the log in pieces, and forgot its leader's key at a membership from before that leader had joined.

## Fix

A replica keeps the key of the grantor that has its vote.

## Test

`one_add_brings_back_a_member_that_knows_none_of_them_and_that_the_majority_needs` in `crates/grantor/tests/group/replaced.rs`.
