# A call that lost its place at a full grantor was told "no majority"

Area: grantors. State: fixed.

## Found by

A reader of the promises. They had gained an exception to "a refusal names the limit", for servers that close a connection to make room.

## Cause

The link took an eviction for any lost connection. A peer had no such fault: its evicted reader dials again, and is let in or told the limit.

## Fix

A call that finds no other place now names the limit, and the exception is gone.

## Test

`a_call_that_lost_its_place_at_a_full_grantor_names_the_limit_unless_it_gets_another` in `crates/link/tests/stories.rs`.
