# ffmpeg hung when it opened three clips through a gateway

Area: gateway. State: fixed.

## Found by

An independent tester of reading.

## How it showed

ffmpeg opened three `.y4m` clips of 69 MB, and waited for ever. Named `.mov`, they played.

## Cause

A file of an unknown type is gathered in memory, as an image is. Two clips held all of that memory until ffmpeg would read on, and ffmpeg waited for the third.

## Fix

After a second, a gathered body gives its memory up if another waits for it. The rest is then sent through the cache, as any movie is. Blocks that have left the cache cost their units again.
The other choice was to send the waiting body ungathered. But then any paused player would let a real image be cut short, which ffmpeg decodes.

## Test

`tests/cli/gateway.rs`, `a_player_opens_more_clips_than_can_be_gathered_before_it_plays_any`.
