# Python's `get` raised `RuntimeError` at a link that loops

Area: python. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

A copy held a link to itself. A `get` whose destination was that link raised `RuntimeError`. A second recursive `get` had done so too, until [an earlier fix](python-get-writes-through-old-link.md).

## Cause

`Path.resolve` raises that for a loop, before Python 3.13.

## Fix

It is an `OSError` with ELOOP, and the link stays.

## Test

`test_a_copy_with_a_looping_link_can_be_made_again` in `python/tests/test_copies.py`.
