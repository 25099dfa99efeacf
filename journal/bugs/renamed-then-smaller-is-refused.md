# Renamed then smaller is refused

Area: publishing. State: open.

## Found by

An independent tester of publishing.

## How it showed

A movie is renamed, shared, and then rendered smaller. `share` takes that for a missing disk. The manual says that neither is a loss.

## Cause

`shrink.rs`, `bytes_at`: it looks up today's paths in the week's largest version. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/publishing/renamed-then-smaller-is-refused.py` shows it.
