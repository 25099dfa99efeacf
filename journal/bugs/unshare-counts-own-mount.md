# `unshare` took a mount of the share for a copy

Area: pruning. State: fixed.

## Found by

An independent tester of the fixes to stores.

## How it showed

A co-owner took over by sharing a `countdown mount` of the share, which read from the only mirror. `unshare --revoke` exited 0, and no copy was left. `bindfs --ctime-from-mtime` over the mirror's tree did the same.

## Cause

A status time on FUSE was taken as made up only if it equalled the file's time in whole seconds. These mounts give nanoseconds.

## Fix

It is taken as made up if the two are equal at any precision. FUSE on a block device, such as ntfs-3g, keeps its own files and still counts.

The refusal said that the folder no longer had the files, which the same tester found untrue. It now names both reasons.

## Cost and limits

A true copy behind mergerfs or the like does not count if a file's two times are equal, so `unshare` needs `--last-copy` there. A mount that makes up some other status time would still pass.

## Test

`unshare_does_not_count_on_a_mount_of_the_share_itself` in `tests/cli/pruning/last_copies.rs`.
