# The page's player went on in another file

Area: people. State: fixed.

## Found by

An independent tester of the page, in Chromium.

## How it showed

It played `mix.wav -> m1.wav` under `--follow`. The symbolic link was pointed at `m2.wav`, and a seek played on from that file with no notice.

## Cause

The row of a symbolic link has no hash, so the player's URL had none.

## Fix

The page asks for the ETag first, and starts no player without a hash.

## Test

`tests/cli/portal/versions.rs`, `the_page_plays_a_symbolic_link_by_the_hash_of_its_target`.
