# A tree that was moved away was not made again

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

After `newest` was moved out of a mirror's store, later versions and `share --wait` left it absent.

## Cause

An update that knows only the changed folders took a missing tree for that of a mirror with an adopted folder, which has none.

## Fix

Without an adopted folder it goes through the whole version.

## Test

`a_tree_that_was_moved_away_is_made_again_for_the_next_version` in `tests/cli/mirror_upkeep/own_stores.rs`.
