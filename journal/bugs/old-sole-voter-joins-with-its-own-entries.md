# An old copy of a sole voter joined the group with entries of its own

Area: grantors. State: fixed.

## Found by

CI, in two runs. `status_fails_while_two_groups_of_members_each_have_a_leader` never saw two leaders.

## How it showed

A grantor is started from a copy that was taken while it was the only member. The copy names nobody else, so it leads a group of one, and `status` exits with 6. In 2 of 72 runs under load it instead became a follower of the real group, and `status` exited with 0.

## Cause

A grantor with no majority listens to a newcomer that proves its introduction. The copy had no majority between its start and its first beacon, which took 15 to 65 ms in those two runs, and each newcomer introduces itself twice a second.

The copy then elected itself, and 50 ms later followed the real leader. A sole voter commits by itself, and Raft takes no committed entry back, so its ledger could differ from the group's. We did not compare the two.

We first suspected the change to the role that `status` shows after a handover. It plays no part.

## Fix

A sole voter takes no introduction. Nobody can be added without it, so it has missed no newcomer unless it is an old copy. That copy now always stays a rival, which `status` reports.

## Test

`an_old_home_of_the_only_voter_takes_no_introduction` in `crates/grantor/tests/group/replaced.rs` slows the copy's disk, so that an introduction arrives before its election. It failed without the fix. The test of `status` is unchanged.
