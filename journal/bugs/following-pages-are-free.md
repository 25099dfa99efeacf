# A following link's pages cost nothing

Area: people. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

A link with 10 reads served 100 pages and lists of checksums.

## Cause

A peer proves for free that a listing is as before, and the portal remembered earlier listings for all viewers.

## Fix

The portal's handles neither use nor keep earlier listings.

## Test

`tests/cli/portal/endings.rs`, `a_link_that_follows_pays_for_every_page_and_head`.
