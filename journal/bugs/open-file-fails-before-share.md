# Open file fails before share

Area: mount. State: open.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

An open file on a mount gives EIO once its owner has renamed it, and has yet to share.

## Cause

The publisher searches only in a new version. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/assorted/open-file-fails-before-share.py` shows it.
