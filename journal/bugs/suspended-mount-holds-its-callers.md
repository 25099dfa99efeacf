# A suspended mount holds its callers

Area: mount. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

A mount's process gets SIGSTOP. `cat` of a file in it still waits after 15 s.

## Cause

The kernel waits for the process to answer each request.

## Fix

None was built. A suspended process can do nothing, and the kernel's one timeout [cannot tell it from a backlog](../slow-but-alive.md). Resume or kill the mount.

## Test

`scripts/known-bugs/assorted/suspended-mount-holds-its-callers.py` is expected to fail.
