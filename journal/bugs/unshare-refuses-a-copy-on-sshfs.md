# `unshare` cannot tell a true copy on sshfs from a view of a mirror

Area: pruning. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

The shared folder is on sshfs, and `unshare` exits 2 until `--last-copy`. Conversely, a view of a mirror's files that makes up unequal times, and names no local folder, counts as a true copy. `unshare` then exits with 0, and deletes the last copy. That half showed only with a FUSE server that was written for the test.

## Cause

A file is known again by its status time, which these mounts make up.

## Fix

None. [Two mounts that were tried](unshare-refuses-plain-fuse-disk.md) gave the same answer to every question about a file, and the other ways are weighed there. Trusting sshfs would delete the last copy where it shows a mirror's tree. Trusting no FUSE mount would end the loss, but refuse every true copy on a network disk that is mounted so.

A `bindfs` view with stale cached times was tried too, and `unshare` refused it as it should.

## Test

`unshare-refuses-a-copy-on-sshfs.py` and `unshare-counts-a-view-with-other-times.py` in `scripts/known-bugs/operator` are expected to fail.
