# `ffmpeg -xerror` made a short clip of frames with other endings

Area: gateway. State: fixed.

The fix below was replaced by [one rule for sequences](../refusals-in-sequences.md), which knows no names of programs and no lists of endings.

## Found by

An independent tester of the clients.

## How it showed

With `-f image2`, `plate.%04d.sxr` and `plate.exr.%04d` gave 16 of 20 frames through the gateway when one was refused, and exit 0.

## Cause

Only a request with [a known ending](ffmpeg-xerror-succeeds.md) counted as a probe. ffmpeg took any other refusal for the sequence's end.

## Fix

The guess is turned round. Every refused request of ffmpeg with a number in its path gets a broken body, unless it ends as a movie, a sound, subtitles or a playlist do. A number after the ending is skipped, and seven more endings count as stills.

The cost: for a numbered movie of an unlisted kind, ffmpeg reports an I/O error and not the status, and may then need `-xerror` to fail. A tester of the fix met that with subtitles and raw sound, which are now listed. It also found that `plate.%04d_left` was missed.
Only an image with a listed ending is fetched whole before it is sent, as any other file may be a movie.

## Test

`frames::ffmpeg_fails_at_a_gateways_refusal_whatever_its_frames_end_in` in `tests/cli`.
