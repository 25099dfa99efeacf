# A smaller retake was refused as a missing disk

Area: writes. State: fixed.

## Found by

The first whole [fault audit with writers](../writes-under-faults.md), seed 2. Three puts of a job's own frame exited with 2, and were told to use another name. No fault is needed.

## Cause

A publication that has under half the bytes of a recent version is refused, unless the files that it reads held those bytes. A delivery reads only its own files.
So a retake that halved the share was refused if the largest version had its bytes elsewhere, or if the receiver no longer had that version's record. Only an owner has `--allow-shrink`.

## Options

| Option | Result |
|---|---|
| Publish deliveries with `--allow-shrink` | That also turns off the checks for a disk that is unmounted meanwhile. Not built |
| Do not measure a delivery by its bytes | Chosen. One that deletes any file is refused already |

## Test

`a_retake_that_is_far_smaller_is_not_taken_for_a_missing_disk` was refused at the last retake before the change.
