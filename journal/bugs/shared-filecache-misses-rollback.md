# A shared `filecache` gave a version that had been taken back

Area: python. State: fixed.

## Found by

An independent tester of the fixes to reading.

## How it showed

Two processes shared a cache with `check_files=True`. The second cached a new version, the first fetched another file, and the owner went back. A third process got the new version's bytes.

## Cause

Each process saved its whole record, with the hashes that it had loaded, over those of the others.

## Fix

A call records only what it has fetched, with the copy's own time. `check_files` believes a hash only while the copy has that time. The cost: a cache that was copied without its times is fetched again under `check_files`.

## Test

`test_workers_that_check_files_see_a_version_that_was_taken_back` in `python/tests/test_layers.py`.
