# Python loses track of what a share's name stands for

Area: python. State: fixed.

## Found by

An independent tester of reading, on release 0.8.

## How it shows

By name, a revoked shot looks absent, so a mapper gives its default. One `get` ends well with frames of two takes if a new plain grant replaces the old meanwhile. A shot that was granted since stays absent.

## Cause

After a denial the package starts another gateway, for a team's member that was admitted again. By name that one has other grants, and nothing compared the two. With no denial, the first gateway stayed for good.

## Fix

Each gateway says what the name stands for. Lost paths are denied, a call keeps to its pinned version, and a later grant starts a new gateway. See [the design](../each-part-for-itself.md).

## Test

`python/tests/test_names.py`.
