# A double click opened another row

Area: people. State: fixed.

## Found by

An independent tester of the page, in Chromium.

## How it showed

The first click shifted the list, and the second opened another file.

## Cause

The player opened above the list.

## Fix

It opens below its own row, and the second click is ignored.

## Test

`tests/cli/portal/page_state.rs`, `the_page_keeps_its_place_and_its_focus_under_a_double_click_and_the_keys`.
