# Passes run out through links

Area: counts. State: fixed.

## Found by

An independent tester of reading.

## How it showed

Python, the gateway and `cat` get about 180 of 300 frames through links, under `--passes 1`.

## Cause

`client/src/links.rs`, `follow`, pays a unit for each link. A pass allows none.

## Fix

A link is found in its folder's listing, which the device keeps for its other processes. See [What a pass pays for](../what-a-pass-pays-for.md).

## Test

`test_a_pass_reads_each_file_by_a_symbolic_link` in `python/tests/test_passes.py`.
