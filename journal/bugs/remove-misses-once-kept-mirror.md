# `remove` missed a mirror that `owners --remove` had kept

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

`owners --remove` kept the leaver's mirror as the only copy. Later it was no such thing, and `remove` of the leaver neither ended nor named it. It copied later work.

## Cause

A role that had been judged was never judged again.

## Fix

What `owners --remove` keeps still counts as the leaver's, so a repeat or a removal judges it afresh.

## Test

`a_mirror_that_was_kept_as_the_only_copy_is_judged_again_when_its_giver_is_removed` in `crates/ledger/tests/ledger/endings/roles.rs`.
