# A growing file was published from a FUSE disk

Area: watching. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

The writer used the disk behind the mount. `share` exited 0 with 11,000 of 70,000 bytes.

## Cause

The kernel grants a lease on a FUSE file whatever happens behind it, and a granted lease was believed everywhere.

## Fix

It is believed only on a list of local file systems. See [believing a lease](../believing-a-lease.md).

## Test

`finished_files::a_lease_is_not_believed_on_a_fuse_disk` in `tests/cli`.
