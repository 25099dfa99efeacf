# `prune` never ended on a disk that was full to the last block

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The mirror had one version, and no room for the next one's record. It used a whole core, showed `copying`, and freed nothing.

## Cause

The library's last version always stayed. Each failed copy left a few working files, and freeing those counted as progress.

## Fix

Only a version or a fetched file counts as progress. With another copy confirmed, the last version goes too. The new manifest, still in memory, says which of its files to keep, and they are linked into the new version.

## Test

`prune_makes_room_where_not_even_the_next_record_fits_and_keeps_the_unchanged_files` in `tests/cli/full_disk.rs`.
