# A shorter retake kept the old take's tail

Area: writes. State: fixed.

## Found by

A tester that played a studio's week from the manual alone.

## How it showed

A retake of 8 frames over a take of 12 left 4 old frames after the new ones. Nothing said so, and the writer could not delete them. In release 0.7 too.

## Cause

A writer could neither list nor delete.

## Fix

The receiver tells a retake which files of its sequences it has left, among those that the capability could replace. `put`, `run` and Python name them. `--trim SEQUENCE` deletes them in the same version.

Three other designs were weighed, and none was built:

| Design | Why not |
|---|---|
| Fail a retake that leaves frames | Rendering three bad frames again leaves the same evidence, and is ordinary work |
| A bare `--trim`, for every sequence of the delivery | `daily_v2.mov` would delete `daily_v1.mov`, and `sh010.nk` would delete `sh020.nk` |
| The same, for sequences of three or more | A guess, which still takes `v1` to `v3` for a sequence |

So the user names the sequence. A name that covers no delivered file is refused, as a typing slip would leave the tail in silence. In a fetched copy, the unchanged frames of that sequence are offered too, or they would count as left and be deleted.

A take whose frame numbers are all new replaces nothing, so it is told nothing, though `--trim` works. Names such as `frame.1001`, whose number is not the last one before an extension, are not named either. [A later fix](trim-leaves-frames-in-silence.md) let `--trim` take them.

## Test

`tests/cli/writes/retakes.rs`, and `test_a_shorter_retake_names_the_old_tail_or_trims_it` in `python/tests/test_deliveries.py`.
