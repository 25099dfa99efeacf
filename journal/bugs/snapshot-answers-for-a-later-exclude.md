# A home from a snapshot answers for excludes that it never saw

Area: restore. State: open.

## Found by

[A test of the take-up](../testing-the-take-up.md), before release 0.8.

## How it showed

An owner excludes a name after the backup, while no other peer runs. Its home is then put back from an earlier snapshot, and the group is restored. Another owner's first `share` published that name, with exit 0. Release 0.7 asked about it, until the first owner had shared again.

## Cause

An owner's answer to the first `share` ends the doubt about its excludes. Its note shows a copy by its inode and time of birth, and a snapshot keeps both.

## Fix

Each owner now also sends what the records in its folders say of their last publication. If one has a version or a pattern that the group lacks, that owner's excludes stay in doubt. This also covers a note that a power cut has left behind. It costs a needless question if a rehearsal was the last to share the folder.

The case remains if the folder has gone back too, is not mounted, or was first shared after the snapshot, and no serving peer has heard of the exclude. Nothing then differs from an owner that changed nothing. Believing no owner would refuse every new name after every restore.

## Why the rest has no fix

After the snapshot is put back, no device has any trace of the exclude: it was told only to the lost grantors and written only to the lost state of that disk.

Release 0.7's question did not close this. It asked until that owner had shared again, and a home from a snapshot shares again without the exclude. The script was played on 0.7 with that one further `share`, which a restore there requires: the file got out, with exit 0. So the question only put the leak off, and it was asked of every new name after every restore. Bringing it back is the one choice that is left, and this is the one story that went from a question to a silent result.

## Test

`a_home_from_a_snapshot_does_not_answer_for_a_later_exclude_that_its_folder_records` in `tests/cli/restore/taking_up.rs`. `scripts/known-bugs/operator/snapshot-answers-for-a-later-exclude.py` is expected to fail.
