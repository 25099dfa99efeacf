# An edit that keeps a file's date is taken for an old draft

Area: publishing. State: fixed.

## Found by

An independent tester of the last fixes.

## How it showed

A file in a fetched copy is edited by a tool that keeps its date to the second, such as `exiftool -P`. `share` publishes nothing, exits with 2, and says that it would undo changes. `--allow-revert --path FILE` publishes it.

Ordinary work is refused, though the edit was made to the newest version. In release 0.6 too: no. A copy that `get` made was refused before. 1c4bcf32 added the first `share` of a copy of a mirror's tree, and of a copy that release 0.6 fetched.

## Cause

`add_superseded_files` in `proposal/withdrawn.rs` compares dates to the nanosecond. The tool drops the fraction, so the edit is dated just before the file that it was made from. 3 of 3.

## Fix

A date that equals the fetched file's without its fraction counts as kept. An old draft with a date in that same whole second now passes too.

## Test

`an_edit_that_keeps_its_date_to_the_second_is_no_draft` in `tests/cli/fetched_copies.rs`, which fails without the fix.
