# Link pass misses folders

Area: counts. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

`--passes 1` runs out in the guide's `wget` at 468 of 500 folders.

## Cause

A link was priced as `get` pays. `wget` also pays for each folder's `?b3sums`.

## Fix

A link's pass counts each listing twice. See [What a pass pays for](../what-a-pass-pays-for.md).

## Test

`test_a_links_pass_pays_for_the_guides_wget_and_the_checksums_and_not_for_two` in `python/tests/test_passes.py`.
