# ffmpeg never saw a playlist grow

Area: gateway. State: fixed.

## Found by

An independent tester of reading.

## How it showed

It played a growing HLS playlist through a following gateway, kept reloading the first state, and did not end.

## Cause

The playlist was redirected to `?hash=` as a movie is, and ffmpeg reloads the URL that it was sent to.

## Fix

Playlists are not redirected. A player reads each state from its start, so it joins none.

## Test

`tests/cli/portal/versions.rs`, `a_player_is_not_fixed_to_one_state_of_a_playlist`.
