# A full home lost the record in silence

Area: get. State: fixed.

## Found by

An independent reviewer of the code.

## How it showed

`get` succeeded, and a later `--delete` deleted nothing.

## Cause

A failure to save the record was only logged.

## Fix

`--delete`, `--watch` and `--adopt` fail before they name a file. A plain `get` goes on and says so, as it must work with a home that is read-only.

## Test

`tests/cli/copies/trouble.rs`: `an_update_needs_its_record_and_a_download_says_that_it_has_none`.
