# Unlisted folder stops all of get

Area: get. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

The publisher is off, and a mirror has one of two shots. `get` exits 6 with no file at all.

## Cause

`walk.rs`, `walk_version` fails at the first folder that no peer lists. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/clients/unlisted-folder-stops-all-of-get.py` shows it.
