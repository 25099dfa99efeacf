# A runtime file that was moved stays locked for a moment after its release

Area: testing. State: fixed.

Only a test could notice, as a process's locks end with it.

## Found by

`a_lock_that_is_deleted_under_its_run_keeps_its_name_and_no_other_file_gets_it`, once, on a busy machine.

## Cause

A release unlocked only the file in use. Earlier ones were unlocked when they closed, and the checking thread could keep them open a little longer.

## Fix

A release unlocks them all.

## Test

`a_file_that_was_moved_away_is_made_again_and_the_moved_one_emptied` in `crates/host/src/runtime_file.rs`.
