# A copy without its newest log file brought a removed device back

Area: restore. State: fixed.

## Found by

An independent tester of the known issues.

## How it showed

The log had rolled over to a second file, and a device was then removed. `restore` took a copy of the folder that lacked that file, and
the device was a member again.

## Cause

A copy was taken for whole if its last segment ended in zeros or had its full size. A start cut the zeros off the segment before it,
but a roll-over did not.

## Fix

A roll-over cuts them off too, before anything in the next segment is acknowledged, and a start finishes that after a crash. Every frame
is written with a zero after it, so a newest segment that has outgrown its size still ends in one. Copies that 0.4 wrote cannot be told: a full segment with its zeros is byte for byte what a whole copy had just before the roll-over. So `restore` takes any folder of that release only with `--allow-old-folder`.

It costs one more sync for each 16 MiB of log.

## Test

`a_copy_shows_whether_it_has_its_newest_segment` in `crates/storage/tests/store.rs`. `a_folder_of_release_0_4_is_restored_only_on_the_operators_word` in `tests/cli/restore.rs` puts the zeros back on a stored segment of that release.

## Tried and dropped

A closing record in the full segment. Release 0.4 reads that segment before it meets the new version, and would take the record for damage.
