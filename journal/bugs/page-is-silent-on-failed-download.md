# The page said nothing of a failed download

Area: people. State: fixed.

## Found by

An independent tester of the page, in Chromium.

## How it showed

A count ran out during a download. The page had no notice, and said "Up to 104.9 MB left". It was also silent if the peer was off, the portal restarted, or the file was gone.

## Cause

It asked for the status once, at the click. A browser does not tell a page how a download ends.

## Fix

The page puts a number in the download's URL, and [asks the portal](../the-pages-state.md) what became of it.

## Test

`tests/cli/portal/page_state.rs`, `a_download_that_fails_is_explained_until_its_cause_has_passed`.
