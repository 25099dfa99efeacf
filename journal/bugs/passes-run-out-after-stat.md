# Passes run out after stat

Area: counts. State: open.

## Found by

An independent tester of reading.

## How it showed

`exists`, or HEAD, before each read gets 195 of 300 files under `--passes 1`. fsspec's `filecache` and `blockcache` run out too. The unit for a `?stat` is documented, but a pass does not allow for it.

## Cause

`gateway/src/listing.rs`, `stat`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/reading/passes-run-out-after-stat.py` shows it.
