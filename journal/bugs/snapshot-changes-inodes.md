# A `cp -al` snapshot gives unchanged files new inodes on a mount

Area: mount. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

The owner linked its folder into a snapshot and shared again. In 7 of 7,864 runs under such changes, `cp -r` on a following mount failed with "replaced while being copied".

## Cause

A version says of each file whether it has several names. The mount numbers such a file by its bytes, so that its names share an inode, and any other by its path.

## Fix

While the kernel has a file's inode, the file keeps its number when it gains or loses the mark. Its other names then get that number too. Its cached pages stay as well.
This was first ruled out because the number then depends on what a mount has seen. But two mounts are two devices, so no program may compare their numbers.

The publisher could instead leave the mark off for names outside the share. That was not built: a watch or `--path` reads only a part, and would miss true links.

A number still changes where two that the kernel knows must become one, or one must become two.

## Test

`mount::names::a_file_keeps_its_inode_while_it_gains_and_loses_names`. It failed before the fix.
