# The gateway sent a whole clip after a revocation

Area: gateway. State: fixed.

## Found by

An independent tester of reading.

## How it showed

ffmpeg played all 300 frames of a `.y4m`, though `revoke --wait` returned at about frame 50.

## Cause

A file of an unknown type is gathered as an image, and gathered chunks were sent with no check.

## Fix

Each chunk is checked. A gathered body is spared only for its first second, in which ffmpeg takes a real image whole.

## Test

`tests/cli/gateway.rs`, `a_clip_that_was_taken_for_an_image_stops_at_a_revocation`.
