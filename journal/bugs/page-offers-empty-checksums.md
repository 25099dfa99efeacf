# The page offered an empty list of checksums

Area: people. State: fixed.

## Found by

An independent tester of the page, in Chromium.

## How it showed

"Download checksums" gave an empty file in a folder that has only folders. Also, "This link has no such file" had no way back, and a backslash in a name was shown twice.

## Cause

The footer was the same on every page, a refusal's page had no link, and names were escaped as for a terminal.

## Fix

A folder that has only folders offers no checksums. A refusal of one path links to the link's top, and a backslash stays one.

## Test

`tests/cli/portal/page_state.rs`, `a_page_offers_no_empty_checksums_and_no_dead_end_and_spells_a_backslash_once`.
