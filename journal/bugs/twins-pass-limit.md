# Equal files and empty folders passed `mirror allow --bytes`

Area: mirrors. State: fixed.

## Found by

Independent testers of publishing and of serving, each by itself.

## How it showed

60 equal frames with different times took 240 MiB under a limit of 16. 20,000 empty folders took 82 MiB under a limit of 1.

## Cause

Only the distinct contents to be fetched were charged. The tree then made a copy for each further time, and its folders, unasked. Folders did not count as used either.

## Fix

The fetch and the tree both ask one `Allowance`. The tree asks for its further copies, folders, links and names before it changes anything.

## Test

`further_copies_of_equal_bytes_and_empty_folders_count` in `tests/cli/mirror_upkeep/limits.rs`.

## Cost

For an owner with a limit, the store is measured twice for a version, not once. The library's records are still not charged.
