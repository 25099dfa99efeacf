# `put` delivers an empty file for one that states no size

Area: writes. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A node runs `put CAP /proc/version`, to record where a frame was made. `put` exits with 0, and an empty file is published.

docs/writes.md: when `put` exits with 0, every file is published (W1). In release 0.6 too: yes.

## Cause

The file states the size 0, and `put` sends that many bytes.

## Fix

`put` checks that a file ends at its stated size. Otherwise it exits 2, and advises a copy.

## Test

`a_file_that_is_longer_than_it_states_is_refused` in `tests/cli/writes/mod.rs`.
