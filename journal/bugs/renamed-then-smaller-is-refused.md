# Renamed then smaller is refused

Area: publishing. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

A movie is renamed, shared, and then rendered smaller. `share` takes that for a missing disk. The manual says that neither is a loss.

## Cause

`shrink.rs`, `bytes_at`: it looks up today's paths in the week's largest version. This comes from reading the code.

## Fix

A path that the week's largest version lacks counts with its size in the newest version.

## Test

`a_file_may_be_renamed_and_then_made_smaller` in `tests/cli/publishing/ordinary_work.rs`.
