# `unshare` took the only good copy of a file that had rotted at the publisher

Area: pruning. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

A file rotted on the publisher's disk, and `status` listed it as withdrawn. `unshare` exited 0, and no good copy was left.

## Cause

`Library::holds` compared sizes and times, which rot leaves alone, and ignored the notes of withdrawn files.

## Fix

A withdrawn file is not held. Rot that nobody has read yet has no note, so `unshare` also syncs the copy that it counts on and hashes it from the disk.

## Test

`unshare_reads_the_copy_that_it_counts_on` in `tests/cli/pruning/last_copies.rs`. It damages the stored hashes, since rot under unchanged times takes a block device. The tester's script uses one.

## Cost

`unshare` reads the share once. A peer that is asked says that it is making progress, so there is no longer a limit of 9 s on the whole check.
