# A private job that deletes a folder and makes it again succeeds, and the old files stay

Area: writes. State: open.

## Found by

An independent tester of [private views](../a-private-view.md).

## How it showed

A job ran `rm -r out && mkdir out`, and rendered one frame. It exited with 0, and the share had the old frame beside the new. The manual says that a job that deletes an input fails, as it does after `rm out/old`.

## Cause

The overlay marks such a folder with an attribute, and leaves no device file for the delivery to refuse.

## Fix

None.

## Test

`scripts/known-bugs/writes/private-job-empties-a-folder-unseen.py` is expected to fail.
