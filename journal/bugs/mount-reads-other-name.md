# The mount read a hard-linked file under another of its names

Area: mount. State: fixed.

## Found by

An independent tester of `get` and the mount.

## How it showed

The owner deleted one name, and the unchanged other was EIO while `cat` read it.

## Cause

The names share an inode, the kernel's `open` gives only that, and the node kept one path.

## Fix

The kernel may keep no name of a hard-linked file. So each thread looks its name up just before it opens it, and the mount reads under that name.

## Test

`mount::names::a_hard_linked_file_is_read_under_the_name_that_was_opened` in `tests/cli`.

## Tried and dropped

Reading through any name that works, and recording all that may have been opened, was rejected by argument. A damaged file with a thousand names would be tried a thousand times, and the check would fail jobs for names that they only listed.

The first test looked at both names with `stat`, and passed without the fix, probably because the peer still had the file open. It now lists the folder.

## Later

Since then [each name has its own inode](../no-hard-links-in-copies.md), which replaces this fix. The test stays.
