# `prune --last-copy` deletes the only copy of a tagged file

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it shows

The only mirror is narrowed to one folder. `prune --last-copy` says that no version had to go, and deletes the files of a tagged and granted version in the other folders.

## Cause

That option waived the check for every file outside the mirror's paths, whichever version had it.

## Fix

It answers only for the newest version and for those that nothing pins. A file that only a tagged or granted earlier version has stays.

## Test

`no_option_frees_a_narrowed_mirror_of_the_only_copy_of_a_tagged_file` in `tests/cli/pruning/last_copies.rs`.
