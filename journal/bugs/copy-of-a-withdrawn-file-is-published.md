# A withdrawn or withheld file that is copied to a new name is published

Area: publishing. State: fixed.

## Found by

The authors of the rules for publishing, by reading the code. Release 0.6 has it too.

## How it showed

One folder withdraws a file. Another still has it, and copies it to a new name. `share` publishes the copy. So it does the copy of a withheld file.

## Cause

A trace stands for bytes at one path, and a withheld file is known by its inode.

## Earlier attempts

None is known. A copy is a new file with equal bytes, and so is the next black frame or licence. Matching by bytes was built for the narrower case in which the old name has gone, and even that [refused a task](later-black-frame-is-refused.md).

A second try refused a new file with the bytes of one that the folder still has, and that the share has deleted. It passed this bug's script. But once an owner had deleted a job's black frame, the job's next black frame made `share` exit with 2, and publish no frame. It was taken back.

## Fix

The second try came back, with a question that holds only its own path. A new file is held if the folder still has its bytes under a name that the share has deleted. The rest is published, and `share` exits with 2 until `--allow-revert --path`. Empty files pass, and so do bytes that the share has within the run's paths. A job's next black frame pays that option, if an owner has deleted its last one and the job still has it.

A copy of a withheld file was first held in the same way. That hid a renamed file from the check by inode, and the hold ended with the original. So the copy is now withheld like the file itself, for every owner, until `--allow-exposure`. Only withheld files with a new file's size are hashed.

Bytes that no file in the folder has any more are new work, by design: a deleted shot must not bar the next one's licence.

## Test

`a_copy_of_a_file_that_the_share_has_deleted_is_held` in `tests/cli/publishing/held_files.rs`, and `so_does_a_copy_of_it` in `tests/cli/excludes.rs`. The bug's script showed on release 0.7, and passed after the fix.
