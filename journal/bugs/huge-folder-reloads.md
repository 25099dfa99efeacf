# One huge folder was loaded again for each read

Area: serving. State: fixed.

## Found by

An independent tester of size and time.

## How it showed

One folder had 850,000 names of 250 bytes. One holder's `get` of 300 small files killed a peer that had 3 GB.

## Cause

The folder alone passed the limit of 320 MiB. So each read that could block dropped it and loaded a copy of its own, and nothing counted those loads.

## Fix

A folder that a read uses stays, the largest does not count toward the limit, and large folders are loaded one at a time: see [the rule](../loaded-folders.md).
With the tester's script the peer now peaks at 377 MiB, and the `get` takes 1.9 s.

## Test

`a_folder_past_the_limit_is_loaded_once_beside_small_ones` and `reads_share_a_load_and_large_loads_take_turns` in `crates/content/src/library/loaded_folders.rs`.
