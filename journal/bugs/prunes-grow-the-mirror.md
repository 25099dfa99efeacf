# Each `prune` left a mirror with more memory

Area: pruning. State: fixed.

## Found by

A trial of the product as a render farm would use it.

## How it showed

With 100,000 files, eight prunes took a mirror from 162 to 796 MiB.

## Cause

A prune built sets of every file's path. It ran on another thread each time, and glibc kept what each thread had freed.

## Fix

A prune [marks half-hashes, and gives freed memory back](../a-store-by-hash.md#memory).

## Test

`prunes_do_not_grow_a_mirrors_memory` in `tests/cli/mirror_upkeep/farms.rs`.
