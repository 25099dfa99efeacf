# `MAP_POPULATE` of a refused file hangs if the mount may not signal the program

Area: mount. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

A program outside the mount's process namespace maps a file with `MAP_POPULATE`, and the count runs out. It still waits after 10 s.

## Cause

[The kernel repeats the read](populated-mapping-hangs-at-a-refusal.md) whatever the error, and the mount cannot kill this program.

## Fix

None is possible in the mount. Only a fatal signal or false bytes end that loop. Kill the program.

## Test

`scripts/known-bugs/assorted/unsignalled-mapping-hangs.py` is expected to fail. It may pass on a kernel that gives up by itself.
