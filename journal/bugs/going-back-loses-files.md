# Going back to release 0.4 deleted a mirror's kept files

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A cluster was upgraded, and went back with the kept copy of `grantor/`. Release 0.4 opened the mirror's home, and `prune` deleted a file of a version that a live capability named.

## Cause

Records had come to name files relative to the store, under the same format number.

## Fix

A version's record has format 3, and format 2 is still read. Release 0.4 cannot open it, and so keeps the files. It cannot serve that version either.

## Test

`their_records_have_a_format_that_release_0_4_does_not_take_for_its_own` in `tests/cli/mirror_upkeep/earlier_versions.rs`. The suite has no program of release 0.4, so only the tester's script ran that.
