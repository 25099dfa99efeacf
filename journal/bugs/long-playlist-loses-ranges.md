# A playlist of over 256 files lost the ranges of a changed file

Area: gateway. State: fixed.

## Found by

A case in the known issues that had no test.

## How it showed

It is known from the code. Past its 256th file a player fell under the rule for unknown tools, which refuses a bare range of a file that has changed.

## Cause

Each [viewing](../players-of-playlists.md) had a fixed part of the memory.

## Fix

All viewings share the same total of 262,144 files, and the idlest is forgotten first.

## Test

`a_long_playlist_stays_in_its_contents_at_the_cost_of_idle_viewings` in `crates/gateway/src/viewings.rs`.
