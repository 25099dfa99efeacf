# A laptop on a thin link could never publish many new files

Area: mirrors. State: fixed.

## Found by

An independent tester of the core.

## How it showed

With 2 Mbit/s, four mirrors and 16,000 new frames, every `share` exited 6 after 9 s, and said to start a mirror.

## Cause

The offers share the link, and each piece of 1 MiB had 9 s to cross, though its bytes kept coming.

## Fix

The mirror waits while bytes arrive, and tells the sender so. Silence still ends an offer after 9 s.

## Cost and limits

A piece has five minutes at most, so a lying mirror that is the only one can hold a `share` for that long for each piece. The manifest still crosses the link once for each mirror.

## Test

`a_piece_of_a_manifest_may_take_longer_than_an_answer_while_its_bytes_arrive` in `tests/cli/mirror_upkeep/thin_links.rs`.
