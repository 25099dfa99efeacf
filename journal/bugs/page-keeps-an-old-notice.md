# The page kept a notice whose cause had passed

Area: people. State: fixed.

## Found by

An independent tester of the page, in Chromium.

## How it showed

After a top-up, "1.0 GB left" stood beside "used up", and the movie started again at 0:00. Notices of outages stayed too.

## Cause

Nothing cleared a notice, or kept the place of a player that had failed.

## Fix

The notice is [drawn from the present state](../the-pages-state.md). A failed player is loaded again at its place once its file is served.

## Test

`tests/cli/portal/page_state.rs`, `a_movie_goes_on_from_its_place_after_a_top_up`.
