# A home that hangs stops a mount's reads, and keeps revoked bytes readable

Area: mount. State: fixed.

## Found by

A search of other systems' bug reports for faults that this one could have too.

## How it showed

A reader's home was on a disk that stopped answering. Eight reads had not ended after 23 s, and a cached frame was read 20 s after its revocation. A gateway's GETs hung too.

## Cause

The link to the grantors, the caches and the mount's dates all used the home on the threads that answer calls, some under locks.

## Fix

[A disk that hangs counts as one that fails.](../a-home-that-hangs.md)

## Test

`tests/cli/mount/hung_home.rs`, and `a_home_that_hangs_holds_up_no_file_and_no_revocation_and_joins_no_parts` in `tests/cli/gateway.rs`.

## Cost

If the disk stalls for over 5 s, blocks and listings in its caches are paid for again, [blocks only within a sixteenth of the count](long-stall-uses-up-a-count.md).
