# A home that was left behind under release 0.5 undoes a revocation

Area: grantors. State: fixed.

## Found by

It was a [stated limit](../vouching.md#limits). An independent tester of the known issues showed it on real processes, in 3 runs of 10.

## How it showed

Under 0.5 a grantor was moved with `--vouch` while another was down. The group was upgraded, and acknowledged a revocation. Then the old machine and the absent member came back, formed a majority, and the holder read again.

## Cause

Release 0.5 vouched for a copy while its old witness lived. Release 0.6 believed that witness, and left the rest to a row of the changelog.

## Fix

[No witness of an earlier release is believed](../distrusting-old-witnesses.md).

## Test

`a_machine_that_a_vouched_move_left_under_release_0_5_cannot_undo_a_revocation`, in the grantor's `moved.rs`, for folders as 0.5 and as 0.6 leave them. The script read through a peer after a fixed wait, so it showed the bug only sometimes. The test asks the two stale grantors directly, from a device that remembers nothing.
The model has `a_move_that_release_0_5_vouched_for_loses_nothing_unless_its_witness_is_believed`.
