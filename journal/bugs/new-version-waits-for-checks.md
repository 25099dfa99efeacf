# After a restart, a new version waited for the checks of all other shares

Area: mirrors. State: fixed.

## Found by

An independent tester of size and time, who saw it once.

## How it showed

A mirror of 10,000 shares was restarted. `share --wait` on the last of them exited 6 after 61 s, while the mirror was well and busy.

## Cause

Every share's check at the start queued for a turn at once, and turns go in order. A share whose check was waiting could begin nothing else.

## Fix

At most 16 checks ask for a turn at a time, which leaves one for other work. A check that is still waiting gives way when its share has a new target.

## Test

`a_new_version_does_not_wait_for_the_checks_at_a_start` in `tests/cli/mirror_upkeep/carrying_on.rs`, with 18 checks that hang. The case of 10,000 shares was not run again.
