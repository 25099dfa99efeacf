# `grantor backup` hung on a grantor that froze after it was reached

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

It was still waiting after 60 s, beside a majority.

## Cause

The wait for the first byte is two minutes, as a large backup takes long to make.

## Fix

The grantor is asked for its status meanwhile. After three misses in a row the next one is tried.

## Test

`a_backup_leaves_a_grantor_that_freezes_and_waits_for_one_that_is_slow` in `crates/grantor/tests/group/trouble.rs`.
