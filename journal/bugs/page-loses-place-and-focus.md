# The page lost its place and its focus

Area: people. State: fixed.

## Found by

An independent tester of the page, in Chromium.

## How it showed

Closing frame 1,500 led to the top of the list. After Tab and Enter, Space scrolled the page, and Escape did nothing. The first Tab landed on an unseen box.

## Cause

The player was at the top of the page, and nothing moved the focus.

## Fix

The player opens at its row and takes the focus. Close and Escape give that back to the row. The box is now beside its label.

## Test

`tests/cli/portal/page_state.rs`, `the_page_keeps_its_place_and_its_focus_under_a_double_click_and_the_keys`.
