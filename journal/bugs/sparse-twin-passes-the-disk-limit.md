# A sparse copy of a file hid it from `--bytes`

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to access and mirrors.

## How it showed

A mirror stored ten times its owner's limit, as the file also had a sparse copy under a later name.

## Cause

Equal bytes are stored once. The limit counted the holes of the last name, and the download used the first.

## Fix

Equal bytes count as the name with the fewest holes.

## Test

`a_sparse_twin_hides_no_file_from_the_limit` in `tests/cli/mirror_upkeep/limits.rs`.
