# The Back button showed a revoked link as live

Area: people. State: fixed.

## Found by

An independent tester of the page, in Chromium.

## How it showed

After a revocation, Back showed each earlier folder with "18.6 GB left".

## Cause

A page that returned from the back/forward cache asked nothing.

## Fix

It asks at `pageshow`, and then for as long as it is visible.

## Test

`tests/cli/portal/page_state.rs`, `a_revocation_reaches_a_hidden_tab_and_the_pages_in_the_back_forward_cache`.
