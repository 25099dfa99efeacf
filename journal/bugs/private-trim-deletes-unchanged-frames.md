# `run --private --trim` deleted the frames that the job had left in its folder

Area: mount. State: fixed.

## Found by

An independent tester of reading.

## How it shows

A renderer skips the frames that it finds. A shot grows from five frames to ten, and the job runs again. It sees five and renders five. The first five are deleted from the share, with exit 0.

## Cause

Those frames are input, so they were not in the overlay's upper folder, which the trim went by.

## Fix

The trim goes by what the job's folder shows at the end. Frames that are still there are spared and named. A job may now delete an input that is a trimmed frame, which is how a shorter retake drops the rest.

Guessing from whether the job rewrote some frame was rejected, as a renderer may redo one bad frame and skip the others. The spared frames are cut out of the trim's ranges, and not filtered from the receiver's answer, which names only one of others' frames.

## Test

`run_output::a_private_job_trims_only_the_frames_that_its_folder_lacks`.
