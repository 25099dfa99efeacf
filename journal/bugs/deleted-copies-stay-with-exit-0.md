# A job's deleted copies stay in the share, with exit 0

Area: publishing. State: fixed.

## Found by

The author of [the fix that caused it](empty-marks-vouch-for-lost-frames.md). Release 0.6 deleted the files.

## How it showed

A job of a mirrored share has five equal files, deletes four, and adds a frame. `share --path` said that the folder was emptied, and exited with 0. The four were still served.

## Cause

An untouched file stands for only one lost copy. The other three counted as lost, so the job seemed to have gone on to its next task.

## Fix

A job whose equal `.done` marks go with its frames has the same events, so neither answer is safe. If the first row of the manual's table fits only because of lost copies of an untouched or renamed file, `share` now asks. No file is deleted without `--allow-shrink`.

Counting those copies neither as lost nor as kept was worked through. It changes no earlier story, but a job that deletes two other files with its copies would still have exited with 0.

## Cost

Two stories that stayed with exit 0 now stay with exit 2 until an answer: "one of many equal marks stays" and "one slate follows three". Release 0.6 lost the frames of both. Marks that each task writes anew raise no question.

## Test

The three stories that begin with "copies go", in `tests/cli/slips_and_twins.rs`. They failed without the fix.
