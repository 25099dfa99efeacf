# The page blamed the browser for an outage

Area: people. State: fixed.

## Found by

An independent tester of the page, in Chromium.

## How it showed

The peer was off at the click, and back 3.5 s later. The page said "This browser cannot show that file", 4 times of 4.

## Cause

It blamed the browser whenever its own later request succeeded.

## Fix

It first loads the file once more. So a file that the browser cannot show is begun twice.

## Test

`tests/cli/portal/page_state.rs`, `an_outage_is_not_blamed_on_the_browser_and_its_notice_goes`.
