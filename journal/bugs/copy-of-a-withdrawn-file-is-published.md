# A withdrawn or withheld file that is copied to a new name is published

Area: publishing. State: open.

## Found by

The authors of the rules for publishing, by reading the code. Release 0.6 has it too.

## How it showed

One folder withdraws a file. Another still has it, and copies it to a new name. `share` publishes the copy. So it does the copy of a withheld file.

## Cause

A trace stands for bytes at one path, and a withheld file is known by its inode.

## Fix

None is known. A copy is a new file with equal bytes, and so is the next black frame or licence. Matching by bytes was built for the narrower case in which the old name has gone, and even that [refused a task](later-black-frame-is-refused.md).

A second try refused a new file with the bytes of one that the folder still has, and that the share has deleted. It passed this bug's script. But once an owner had deleted a job's black frame, the job's next black frame made `share` exit with 2, and publish no frame. It was taken back.

## Test

`scripts/known-bugs/writes/copy-of-a-withdrawn-file-is-published.py` is expected to fail.
