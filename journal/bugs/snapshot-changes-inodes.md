# A `cp -al` snapshot gives unchanged files new inodes on a mount

Area: mount. State: open.

## Found by

An independent tester of the clients.

## How it showed

The owner linked its folder into a snapshot and shared again. In 7 of 7,864 runs under such changes, `cp -r` on a following mount failed with "replaced while being copied".

## Cause

A version says of each file whether it has several names. The mount numbers such a file by its bytes, so that its names share an inode, and any other by its path.

## Fix

None was built. It is an error, and no byte is wrong. A file that gains a name in the share must change its number, or the number would depend on what each mount had seen.
For names outside the share, the publisher could leave the mark off. But a watch or `--path` reads only a part, and would then miss true links. A mount with `--pin` is not affected.

## Test

`scripts/known-bugs/reading/snapshot-changes-inodes.py` is an expected failure.
