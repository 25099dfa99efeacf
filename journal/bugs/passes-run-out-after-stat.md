# Passes run out after stat

Area: counts. State: fixed.

## Found by

An independent tester of reading.

## How it showed

`exists`, or HEAD, before each read gets 195 of 300 files under `--passes 1`. fsspec's `filecache` and `blockcache` run out too. The unit for a `?stat` is documented, but a pass does not allow for it.

## Cause

`gateway/src/listing.rs`, `stat`.

## Fix

From its third file on, `Capability::stat` lists the name's folder. See [What a pass pays for](../what-a-pass-pays-for.md).

## Test

`test_a_pass_reads_each_file_by_a_symbolic_link` and `test_a_pass_fills_a_caching_layer` in `python/tests/test_passes.py`.
