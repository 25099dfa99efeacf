# Python's `get` kept links that led elsewhere in the copy

Area: python. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

A link that climbed out of a linked folder gave another file's bytes. One whose target lay below `maxdepth` was dead. So was one that left the grant through a linked folder. Nothing was raised.

## Cause

Only the start of a target was checked, by the path that was asked for. The gateway followed one step to tell whether a link leads outside.

## Fix

The plan follows the whole target through what is copied, and checks that a folder which it climbs out of is no link. The gateway follows the links that it has listed.

## Test

`python/tests/test_copies.py`, `test_a_link_that_would_lead_elsewhere_in_the_copy_becomes_its_file` and the test after it.
