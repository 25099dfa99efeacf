# A playlist with absolute addresses loses the ranges of a changed file

Area: gateway. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

An HLS playlist names byte ranges of one file, by an absolute address. The movie is played, and then replaced. A new ffmpeg cannot play it. It exited 1 with none of the 50 frames.

## Cause

An absolute address drops [the viewing's number](../players-of-playlists.md), so the ranges are refused as those of an unknown reader. ffmpeg [skips a refused segment](ffmpeg-skips-refused-segment.md).

## Fix

None. To serve those ranges would join two versions for a player that began earlier. To rewrite the playlist would send bytes that are not the file's. Not every player keeps cookies.

## Test

`scripts/known-bugs/assorted/absolute-playlist-loses-ranges.py` is expected to fail.
