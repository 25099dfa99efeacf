# `unshare` takes rclone's cache of a gateway for a copy

Area: pruning. State: fixed.

## Found by

An attack on [the rule that any folder which hashes rightly counts](../mirror-without-a-tree.md). It came with that rule: release 0.7 refused every mount that makes its status times up.

## How it showed

An owner has lost its folder, and shares an `rclone mount --vfs-cache-mode full` of a gateway that reads the only mirror. Every file has been read. `unshare --revoke` exits with 0, and the mirror deletes its copy. With no cache it exits with 2.

## Cause

`unshare` revokes and hashes the folder again, but rclone answers from its cache, which it later empties.

## Fix

No folder on a FUSE mount counts, unless that lies on a block device or names a local folder that counts. The revocation and the second hashing are gone. The cost is that [a true copy there needs `--last-copy`](unshare-refuses-a-copy-on-sshfs.md).

## Tried before

rclone gives a remote that has no size exactly 1 PiB, so 9158d37c refused a mount of that size. With `--vfs-disk-space-total-size` the last copy went again, also when sshfs showed that mount.

## Test

`unshare_does_not_count_on_rclones_cache_of_a_gateway` in `tests/cli/pruning/last_copies.rs`. Its story showed the bug as a script before the fix.
