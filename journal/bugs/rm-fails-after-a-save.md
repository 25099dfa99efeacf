# `rm -rf` of a watched folder can fail just after a save

Area: watching. State: open.

## Found by

An independent tester of the fixes to `share` and serving.

## How it showed

`rm -rf` of a watched folder can fail with "Directory not empty" if the watch has a change to publish at that moment. It failed in 5 of 25 rebuilds that were 0.1 to 0.9 s apart. It failed in none of 30 once the watch had published.

This is what [the earlier fix](rm-fails-beside-watch.md) left.

In release 0.6 too: yes.

## Cause

`is_going` in `proposal/concluding.rs` is false for a round with new work, so that round makes a new record behind `rm`.

## Fix

None yet. A watch could put off any new record until the folder has been quiet for some seconds. It must then write one, or it [leaves the folder with none](watch-leaves-its-folder-no-record.md).

## Test

`scripts/known-bugs/writes/rm-fails-after-a-save.py` is expected to fail. It showed in 3 of 3 runs, and its control passes.
