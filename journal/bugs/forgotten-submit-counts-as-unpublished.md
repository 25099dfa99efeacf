# A `submit` that the group has forgotten counts as unpublished

Area: writes. State: fixed.

## Found by

The author of [exact bases](../exact-bases.md), by reading.

## How it showed

A `submit` of a new file is killed behind its commit, and the device makes 64 other named deliveries. A colleague deletes the file. The artist edits hers, and `submit` brings it back with exit 0.

## Cause

The group could not tell a name that it had dropped from one that it had never seen.

## Fix

It answers that it has forgotten, and `submit` asks. See [exact bases](../exact-bases.md#what-the-group-answers).

## Test

`editing::bases::a_submit_that_the_group_has_forgotten_is_not_taken_for_unpublished`.
