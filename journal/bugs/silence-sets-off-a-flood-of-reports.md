# One pause of the leader set off a flood of reports that kept it silent

Area: counts. State: fixed.

## Found by

`small-reads.toml` on 213 machines, where reads fell to a tenth for six seconds. [A model](../a-fleet-on-a-paused-clock.md#the-collapse) showed how, and the plunge did not recur after the fix.

## Cause

A peer that had no answer for 75 ms reported all its lines with every batch. With 400 mirrors, each source has hundreds of lines for fetching.

## Fix

A silence repeats only the lines that are owed something. Lines for fetching that are at rest are never repeated. A peer whose checks are answered waits for the leader, and one that moves repeats 16 reports until it is answered.

## Test

`four_hundred_peers_start_cold_outlast_a_paused_leader_and_carry_a_surge`, in `crates/grantor/tests/group/fleet`, and two stories in `crates/budget/tests/stories/reserves.rs` whose names begin with `a_run_`.
