# A bound file of a following mount goes stale

Area: mount. State: open.

## Found by

Trying the public bug reports of other systems on this one.

## How it showed

A container got one file by a bind mount, or the mount as the lower layer of an overlay. Once the owner had changed a file, each `open` of it failed with ESTALE.

## Cause

`State::open` expects the kernel to look the path up again, which it cannot do there.

## Fix

None. The old bytes could be opened at the repeat, but then the container would never see the change. The new bytes could be opened with direct I/O, but `stat` and `mmap` belong to the inode, so a copy would be cut to the old size. An error is better than either. Mount with `--pin`, or bind the folder.

## Test

`scripts/known-bugs/assorted/bound-file-goes-stale.py` is expected to fail.
