# Changed hls movie loses segments

Area: people. State: open.

## Found by

An independent tester of the fixes to reading. Those fixes brought it.

## How it showed

An HLS movie with byte ranges is played, and one reel is rendered again. A new `ffmpeg -xerror` at a new following gateway, or link (`--portal`), exits 0 with 75 of 150 frames. A movie in one file does not play at all. The manual says that players need no hash.

## Cause

`FileRequest::head` judges a request before it redirects. A playlist's player opens each segment afresh, with a bare range, and skips those that are refused. This comes from reading the code.

## Fix

None yet. Redirecting before the request is judged would let a running player join two versions.

## Test

`scripts/known-bugs/people/changed-hls-movie-loses-segments.py` shows it.
