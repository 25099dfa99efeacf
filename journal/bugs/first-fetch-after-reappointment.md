# An on-demand mirror that was appointed again refused its first read

Area: on-demand. State: fixed.

## Found by

The simulation, in seed 2844.

## How it showed

A mirror was dismissed and appointed to the same paths again. Later, with nothing wrong, it answered "no reachable peer holds this path".

## Cause

The dismissal revoked its leaves for fetching. It had not looked at its appointments in between, so it saw no change and kept them. The fetch that found out asked for new leaves, but failed, and so did every fetch until they came.

## Fix

Such a fetch waits for the group's answer, and starts over if the leaves were replaced. A source that lies about a revocation gains no second try.

## Test

`a_cache_that_was_dismissed_and_appointed_again_unawares_serves_its_first_read` in `testing/sim/src/stories.rs`.
