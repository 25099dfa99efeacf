# Changed hls movie loses segments

Area: people. State: fixed.

## Found by

An independent tester of the fixes to reading. Those fixes brought it.

## How it showed

An HLS movie with byte ranges is played, and one reel is rendered again. A new `ffmpeg -xerror` at a new following gateway, or link (`--portal`), exits 0 with 75 of 150 frames. A movie in one file does not play at all. The manual says that players need no hash.

## Cause

`FileRequest::head` judges a request before it redirects. A playlist's player opens each segment afresh, with a bare range, and skips those that are refused.

## Fix

Each player of a playlist gets [a URL of its own](../players-of-playlists.md), and stays in the contents that it began with. Redirecting before the request is judged would have let a running player join two versions.

## Test

`tests/cli/portal/versions.rs`, `a_new_player_of_a_playlist_gets_a_changed_reel_and_a_running_one_joins_no_versions`.
