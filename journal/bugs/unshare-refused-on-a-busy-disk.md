# `unshare` was refused while the disk of the other copy was busy

Area: pruning. State: fixed.

## Found by

Two tests of `unshare`, which exited 2 under heavy load beside a whole copy.

## How it showed

With one sync of the publisher's held up for 13 s, another owner's `unshare` said that the publisher had not confirmed its copy. The output of the two first failures was not kept, so it is likely and not certain that they had this cause.

## Cause

The asker waits 9 s for a sign of progress, and a peer gave none during a sync. Syncing each file, and not the whole disk, had only made that rarer.

## Fix

During that check a peer gives such signs for a minute after its last progress.

## Cost and limits

`unshare` waits about 70 s for a disk that hangs.

## Test

`unshare_waits_for_a_slow_sync_of_the_copy_that_it_counts_on` in `tests/cli/pruning/last_copies.rs`.
