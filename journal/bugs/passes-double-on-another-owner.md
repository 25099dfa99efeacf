# `--passes` gave up to twice the reads on another owner

Area: access. State: fixed.

## Found by

An independent tester of the core, as a lead.

## How it showed

For files that are named one by one, an owner with no copy gave up to twice as many reads as the publisher. `delegate` counted the same way.

## Cause

It measures by walking the paths, which counts a look-up for each file. A holder finds them all in the listing of their folder. It also counted a folder twice if that both held frames and lay on the way to other paths.

## Fix

`measure_alone` counts neither.

## Test

`a_pass_costs_the_same_on_the_publisher_on_another_owner_and_in_a_delegation` in `tests/cli/frames.rs`.
