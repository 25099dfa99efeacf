# Xfs project takes no delivery

Area: writes. State: open.

## Found by

An independent tester of what release 0.6 assumes about other software.

## How it showed

A folder is an XFS project, as one with a quota is. `receive` succeeds, and each `put` there exits 6.

## Cause

`spot.rs`, `mount_of` assumes that a rename reaches all of one mount. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/tools/xfs-project-takes-no-delivery.py` shows it.
