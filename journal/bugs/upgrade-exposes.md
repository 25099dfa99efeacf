# The first `share` after an upgrade from 0.3 published what 0.3 left out

Area: publishing. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

An ignore file that listed itself was deleted, or a pattern such as `{#*#,*~}` or `*[old*` meant less than before. `share` exited 0, and a holder read the file.

## Cause

The new release guessed the old rules, from a file that might be gone and by a translation that was not exact.

## Fix

A name that the old version lacks, although it is no later than its folder there, is refused and named. See [doubtful excludes](../doubtful-excludes.md). The translation now also keeps a leading `#` or `!` of a choice, and a bracket that is never closed.

## Test

`excludes::what_an_earlier_release_left_out_is_named_and_later_work_is_not` in `tests/cli`.
