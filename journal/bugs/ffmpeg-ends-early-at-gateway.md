# `ffmpeg -xerror` made a short clip of frames that end like a movie

Area: gateway. State: fixed.

## Found by

An independent tester of release 0.5.

## How it showed

With too small a count, `a.mov.%04d` and `p.%04d.ts` gave fewer than their 20 frames through the gateway, and exit 0.

## Cause

Their endings were on the gateway's list of what is never a frame, so a refused probe kept its status.

## Fix

The lists are gone: see [one rule for sequences](../refusals-in-sequences.md).

## Test

`frames::ffmpeg_fails_at_a_gateways_refusal_whatever_its_frames_end_in` and `frames::ffmpeg_does_not_start_late_at_a_gateway_if_its_first_frame_is_refused` in `tests/cli`.
