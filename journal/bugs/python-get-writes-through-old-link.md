# Python's `get` wrote through a link of an earlier copy

Area: python. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

`work` had been a link to `v1`, and became a folder. `get` of `*/*.exr` put its frames over those of `v1`. A link that looped raised `RuntimeError`.

## Cause

A pattern plans no step for the folders on the way, and links that stayed inside the destination were followed.

## Fix

Such a link gives way to the folder, as it does in a recursive copy.

## Test

`test_a_pattern_writes_through_no_link_of_an_earlier_copy` in `python/tests/test_copies.py`.
