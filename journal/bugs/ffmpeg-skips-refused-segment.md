# Ffmpeg skips refused segment

Area: gateway. State: open.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

Through a gateway, ffmpeg skips a refused segment of HLS or DASH, and exits 0. `run` catches that.

## Cause

ffmpeg skips it. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/assorted/ffmpeg-skips-refused-segment.py` shows it.
