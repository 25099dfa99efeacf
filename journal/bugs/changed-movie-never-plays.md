# A movie that had changed under a link never played again

Area: people. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

Each new ffmpeg got 428 at its first seek, until the portal restarted.

## Cause

Only the gateway redirected players to the URL with the hash.

## Fix

The redirect is in the code that both share. rclone's parallel download of such a file is still refused: see [one record](../one-record-of-what-was-sent.md).

## Test

`tests/cli/portal/versions.rs`, `a_new_player_plays_a_movie_that_has_changed`.
