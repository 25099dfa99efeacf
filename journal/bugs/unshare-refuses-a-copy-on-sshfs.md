# `unshare` does not count a true copy on sshfs

Area: pruning. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

The shared folder is on sshfs, and `unshare` exits with 2 until `--last-copy`. So it does on any other FUSE mount that has no local disk or folder behind it. `prune` asks too, but only if it would take a mirror's latest whole version, or free a narrowed mirror.

## Cause

Such a mount may be a view or a cache of the share itself, and then hashes rightly. Nothing that it says about a file shows otherwise.

## Fix

None for the refusal. The converse is mended: a view that made up unequal times counted as a copy, and the last one was deleted. Now no such mount counts, whatever its times. So a folder on gocryptfs or virtiofs whose files all have unequal times asks too, which it did not in release 0.7.

## Tried and dropped

9d5c6d4b counted such a folder if it still hashed rightly 3 s after every grant was revoked. [A cache outlasts that](unshare-counts-a-cache-of-a-gateway.md). Trusting sshfs alone fails where its server has such a cache mounted. [Other ways](unshare-refuses-plain-fuse-disk.md) were weighed earlier.

## Test

`unshare-refuses-a-copy-on-sshfs.py` in `scripts/known-bugs/operator` is expected to fail.
