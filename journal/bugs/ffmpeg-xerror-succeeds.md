# `ffmpeg -xerror` exited 0 with a damaged or short clip

Area: gateway. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

The count ran out inside the last JPEG, in a sequence that is numbered by folder, in one of `.ras` files, or in an HLS playlist.

## Cause

ffmpeg decodes an image that is cut short. The gateway knew a probe only by 28 endings and a number in the file's name. And ffmpeg skips a segment that it cannot read.

## Fix

An image goes to ffmpeg only once all of it is fetched, if it fits the cache. The gateway knows the further endings of ffmpeg's image reader. A refused probe with a number anywhere in its path finds a frame whose body is broken.

## Test

`frames::ffmpeg_fails_at_a_gateways_refusal_in_any_sequence_of_stills` in `tests/cli`.

## HLS has no fix

A mock server gave ffmpeg 5.1 three segments of ten, and then each failure that HTTP has: 400, 403, 404, 500, 503, a loop of redirects, a short body, a bad chunk, and a reset before or after the headers. Each time it exited 0 with 15 of 50 frames, under `-xerror`. What is left is to send false bytes or never to answer. On a mount, `unmount --check` tells of the refusal.

A later tester saw the same with a DASH manifest: 25 of 150 frames. There it depends on the command: with `-c copy` it exited 0 in 7 of 8 runs that were cut short, and when it decoded in 1 of 8.

ffmpeg does the same on a local disk. With segments deleted, it exited 0 with 20 of 50 frames of each kind, also under `-err_detect explode -max_error_rate 0`.
The gateway could fetch every segment before it sends the playlist. That was not built: `ffprobe` would pay for the whole film, and a revocation or a film larger than the cache would still be skipped over.

`docs/gateway.md` states it as a limit. `frames::the_check_of_a_mount_tells_of_a_segment_that_ffmpeg_skipped` checks the way round it for both kinds.
