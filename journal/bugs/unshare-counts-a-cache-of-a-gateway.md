# `unshare` takes rclone's cache of a gateway for a copy

Area: pruning. State: open.

## Found by

An attack on [the rule that any folder which hashes rightly counts](../mirror-without-a-tree.md). It came with that rule: release 0.7 refused every mount that makes its status times up.

## How it showed

An owner has lost its folder, and shares an `rclone mount --vfs-cache-mode full` of a gateway that reads the only mirror. Every file has been read. `unshare --revoke` exits with 0, and the mirror deletes its copy. With no cache it exits with 2.

## Cause

`unshare` revokes and hashes the folder again, but rclone answers from its cache, which it later empties.

## Fix

None. Take over with `mirror export` or `get`.

## Test

`scripts/known-bugs/operator/unshare-counts-a-cache-of-a-gateway.py` is expected to fail.
