# The page played a ProRes movie as sound alone

Area: people. State: fixed.

## Found by

An independent tester of the page, in Chromium.

## How it showed

A ProRes movie with PCM sound played under a black strip, and spent the count.

## Cause

The browser reports no error if it can decode one track.

## Fix

A movie with no width is closed, with "This browser cannot show that file". A page cannot tell it from a WebM file that has only sound, so a second click plays the sound.

## Test

`tests/cli/portal/page_state.rs`, `a_movie_whose_picture_cannot_be_shown_plays_its_sound_only_when_asked_again`.
