# After a revocation, cached pages stayed readable until the reads under way ended

Area: mount. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

With the peer paused, 12 to 15 of 16 idle open files were read from the kernel's cache for over 8 s.

## Cause

The mount dropped one file's pages after another, and the kernel made each wait for that file's reads. Nothing ended those.

## Fix

Every fetch of the block cache ends when the revocation is known, and each file's pages are dropped on their own. The last good read is now at 0.5 s.

## Test

`a_revocation_ends_the_reads_under_way` in `crates/client/tests/client/revoked.rs`.
