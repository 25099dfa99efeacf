# `unshare` took an overlay on a mount of the share for a copy

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A co-owner shared a writable overlay on a `countdown mount`, which read from the only mirror. `unshare --revoke` exited 0, and no copy was left.

## Cause

A [made-up status time](unshare-counts-own-mount.md) was looked for only on FUSE, and an overlay hides what is below it.

## Fix

On an overlay, a file whose two times are equal counts only if it has a time of birth. Local disks pass one on, and these mounts have none.

## Cost and limits

A true copy on an overlay over NFS, or over a disk that keeps no time of birth, needs `--last-copy`.

## Test

`unshare_counts_on_an_overlay_only_if_a_real_disk_is_below` in `tests/cli/pruning/last_copies.rs`.
