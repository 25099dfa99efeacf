# `unshare` takes rclone's cache of a gateway for a copy

Area: pruning. State: fixed.

## Found by

An attack on [the rule that any folder which hashes rightly counts](../mirror-without-a-tree.md). It came with that rule: release 0.7 refused every mount that makes its status times up.

## How it showed

An owner has lost its folder, and shares an `rclone mount --vfs-cache-mode full` of a gateway that reads the only mirror. Every file has been read. `unshare --revoke` exits with 0, and the mirror deletes its copy. With no cache it exits with 2.

## Cause

`unshare` revokes and hashes the folder again, but rclone answers from its cache, which it later empties.

## Fix

rclone gives a remote that has no size exactly 1 PiB, and a mount of that size does not count. So a true copy on such a remote, as on S3, still needs `--last-copy`, as in release 0.7. Another client that keeps a whole gateway in its cache, as davfs2 may, would still count. That was not tried.

## Test

`unshare_does_not_count_on_rclones_cache_of_a_gateway` in `tests/cli/pruning/last_copies.rs`. Its story showed the bug as a script before the fix.
