# A granted folder that became a link lost its copy

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

The frames moved up, `plates` became a link to `.`, and all five were deleted with exit 0.

## Cause

A target that is only on the way to the grant counted as fetched.

## Fix

Such a link is withheld if it would take the place of a granted folder's copy.

## Test

`tests/cli/copies/whose.rs`: `a_grant_that_became_a_link_or_changed_its_name_keeps_its_copy`.
