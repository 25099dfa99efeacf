# The page gave no sign of waiting

Area: people. State: fixed.

## Found by

An independent tester of the page, in Chromium.

## How it showed

With the peer off, a tap on a frame far down the list showed nothing for 7 s.

## Cause

The player was out of sight until it had loaded.

## Fix

It opens at its row at once, with "Loading…". A download's row says "Waiting…" until its first bytes are sent.

## Test

`tests/cli/portal/page_state.rs`, `an_outage_is_not_blamed_on_the_browser_and_its_notice_goes`.
