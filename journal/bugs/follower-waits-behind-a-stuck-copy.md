# A follower waited behind a mirror's stuck copy

Area: mirrors. State: fixed.

## Found by

An independent check of faults under load.

## How it showed

A full mirror lost the publisher. A changed file took 4.01 s there, though another mirror had it.

## Cause

Reads wait for the pieces that the mirror's own copy is fetching. That copy had asked the other mirror too early, and then waited for the publisher alone.

## Fix

Reads wait for the copy only to spare the publisher, so they stop once that does not answer and another mirror does. The file took 0.03 s. A read of over 64 KiB first gives the publisher 400 ms. The copy itself still waits for its next attempt.

## Test

`a_read_does_not_wait_for_a_mirrors_own_copy_once_that_has_lost_the_publisher` in `tests/cli/on_demand/stalls.rs`.
