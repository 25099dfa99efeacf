# A job outside the mount's process namespace could not reopen a replaced file

Area: mount. State: fixed.

## Found by

It was a known issue. An independent tester of the known issues wrote the script.

## How it showed

Opening `/proc/self/fd/N` gave "Stale file handle".

## Cause

The mount knows a descriptor's path by a thread's second try at one inode, and the kernel gives all such callers the number 0.

## Fix

It was thought to have none. But the second try is needed only to rule out a name that the kernel has kept too long. Once an outsider has used a mount that follows, the kernel may keep no file's name. An `open` of such an inode then comes from a descriptor, or from a look-up within that very call, and the open file is right for both.

Each use of a file's name in such a mount costs a call to its process. A file whose name the kernel was given before the first outsider came still gets ESTALE, until the kernel forgets it.

## Test

`mount::names::a_job_outside_the_mounts_namespace_opens_a_descriptor_again_and_a_name_anew` in `tests/cli`. It needs root.

## Tried and dropped

Opening a replaced inode once its name has been looked up again was rejected by argument: a walk that began earlier could go back a version.
