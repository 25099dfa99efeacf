# An open page of a following link stayed in its version

Area: people. State: fixed.

## Found by

An independent tester of the page, in Chromium.

## How it showed

The owner replaced a movie. Each click then advised asking for a new link, and Download gave new bytes beside the old checksum.

## Cause

The page never learned of later versions.

## Fix

A click first asks for the version, which is free, and fetches the list again if that has changed. A download names the hash that its row shows.

## Test

`tests/cli/portal/page_state.rs`, `an_open_page_of_a_link_that_follows_plays_and_saves_the_newest_version`.
