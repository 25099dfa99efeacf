# Ffmpeg skips refused segment

Area: gateway. State: open.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

Through a gateway, ffmpeg skips a refused segment of HLS or DASH, and exits 0. `run` catches that.

## Cause

ffmpeg skips it.

## Fix

None. A small server tried 17 ways to refuse from the fourth of ten segments on, against `ffmpeg -xerror` 5.1:

| Answer | Exit code |
|---|---|
| 400, 401, 403, 404, 410, 416, 428, 500, 502 or 503 | 0 |
| A closed connection, headers with no body, or an endless redirect | 0 |
| A body of zeros | 0 |
| A playlist with no end mark, whose reload is refused | 0 |
| The first half of the segment | 1 |
| The first segment again | 1 |

The first half is just what a refused gateway does not have. The first segment again is wrong bytes, which a player without `-xerror` would show.
What remains is to hold back the end of each segment until the next one is fetched. The gateway would have to parse HLS and DASH, and pay for a segment that may never be asked for. That was not built.

## Test

`scripts/known-bugs/assorted/ffmpeg-skips-refused-segment.py` shows it.
