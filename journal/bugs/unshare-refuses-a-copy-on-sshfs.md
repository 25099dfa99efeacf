# `unshare` cannot tell a true copy on sshfs from a view of a mirror

Area: pruning. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

The shared folder is on sshfs, and `unshare` exits 2 until `--last-copy`. Conversely, a view of a mirror's files that makes up unequal times, and names no local folder, counts as a true copy. That half is known only from the code: no program here makes such a view.

## Cause

A file is known again by its status time, which these mounts make up.

## Fix

None. [Two mounts that were tried](unshare-refuses-plain-fuse-disk.md) gave the same answer to every question about a file, and the other ways are weighed there. Trusting sshfs would delete the last copy where it shows a mirror's tree.

## Test

`scripts/known-bugs/operator/unshare-refuses-a-copy-on-sshfs.py` is expected to fail.
