# Passes run out through links

Area: counts. State: open.

## Found by

An independent tester of reading.

## How it showed

Python, the gateway and `cat` get about 180 of 300 frames through links, under `--passes 1`.

## Cause

`client/src/links.rs`, `follow`, pays a unit for each link. A pass allows none. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/reading/passes-run-out-through-links.py` shows it.
