# `unshare` cannot tell a true copy on sshfs from a view of a mirror

Area: pruning. State: fixed.

## Found by

It was in the known issues, with no script.

## How it showed

The shared folder is on sshfs, and `unshare` exits 2 until `--last-copy`. Conversely, a view of a mirror's files that makes up unequal times, and names no local folder, counts as a true copy. `unshare` then exits with 0, and deletes the last copy. That half showed only with a FUSE server that was written for the test.

## Cause

A file is known again by its status time, which these mounts make up.

## Fix

[A mirror keeps no tree](../mirror-without-a-tree.md), so there is none to view, and a folder that hashes rightly counts whatever its times. On such a mount, `unshare --revoke` hashes it again after the revocation. A mount of a single file does not count, as it could show an object. Nor does [rclone's cache](unshare-counts-a-cache-of-a-gateway.md).

## Tried before

[Two mounts that were tried](unshare-refuses-plain-fuse-disk.md) gave the same answer to every question about a file, and the other ways are weighed there. Trusting sshfs would delete the last copy where it shows a mirror's tree. Trusting no FUSE mount would end the loss, but refuse every true copy on a network disk that is mounted so.

A `bindfs` view with stale cached times was tried too, and `unshare` refused it as it should.

## Test

`unshare_counts_a_true_copy_on_a_fuse_mount_once_no_grant_is_live`, `unshare_does_not_count_on_a_mirrors_object_that_is_mounted_in_a_files_place` and `unshare_does_not_count_on_a_mount_of_the_share_that_is_seen_through_sshfs` in `tests/cli/pruning/last_copies.rs`.
