# Jobs that were pinned to different versions killed their peer

Area: serving. State: fixed.

## Found by

An independent tester of size and time.

## How it showed

Sixteen jobs were pinned to sixteen versions of a share with one folder of 200,000 files. Within 5 s the peer took 3.6 GiB, or died at a cap of 5 GB.

## Cause

Each version loaded its own copy of the folder, though it had not changed. Past 320 MiB every read that could block dropped all versions, while other reads still used them. So reads loaded further copies side by side.

## Fix

Served folders are kept by their place on disk, and not by version: see [the rule](../loaded-folders.md). With the tester's script the peer now peaks at 75 MiB, and the downloads take 2 s.

## Test

`versions_share_a_folder_in_memory_unless_it_changed` in `crates/content/tests/content/loaded_folders.rs`, and the tests in `crates/content/src/library/loaded_folders.rs`.
They were not run against the old code. The tester's script was.
