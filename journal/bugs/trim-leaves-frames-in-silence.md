# A trim left frames, and exited with 0

Area: writes. State: fixed.

## Found by

[An independent tester of the writer's side](../testing-the-writers-side.md), before release 0.8.

## How it showed

A retake under a new capability, as each job of a farm has, gave `--trim`. The old tail stayed, with no word. So did a tail that another receiver takes.

## Cause

The receiver listed only the frames that the writer could replace, and only receivers that got a file were asked.

## Fix

The writer now sends the ranges. The receiver also names one frame that the writer could not replace, and the refusal of its deletion stops the delivery. To name them all would give a writer a listing for one unit. The writer asks until none is left, which costs one more unit.

A trim is refused unless the receivers that get files take all of its frames that the capability covers. Since the ranges are stated, `--trim` now also takes names such as `frame.####`.

## Test

The last four tests of `tests/cli/writes/retakes.rs`.
