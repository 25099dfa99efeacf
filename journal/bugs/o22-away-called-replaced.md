# A mirror's file that was only away was called replaced

Area: mirrors. State: fixed.

## Found by

The journal had it as a known limit. An independent tester of the known limits showed it on the real programs.

## How it showed

A file that only version 1 had was moved out of a mirror's store for a moment. The read exited 7, "no peer has kept this one", and the next read worked.

## Cause

A copy that is gone, and that the newest version has changed, counted as deleted by its owner. That holds only in a folder that somebody edits.

## Fix

A copy in a mirror's store never counts as replaced. It is withdrawn as missing, which gives exit 6.

## Test

`a_mirrors_file_that_only_an_old_version_has_is_unavailable_while_it_is_away` in `tests/cli/damage.rs`.
