# A hidden tab played on after a revocation

Area: people. State: fixed.

## Found by

An independent tester of the page, in Chromium.

## How it showed

An MP3 in a hidden tab still played 40 s after `revoke --wait`.

## Cause

A hidden page did not ask for the status.

## Fix

It asks for as long as it has a player or a download.

## Test

`tests/cli/portal/page_state.rs`, `a_revocation_reaches_a_hidden_tab_and_the_pages_in_the_back_forward_cache`.
