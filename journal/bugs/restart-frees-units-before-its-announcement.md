# A dead receiver's packet could publish after `revoke --wait`

Area: writes. State: fixed.

## Found by

A reading of the code, when [the late packet](late-packet-publishes-a-taken-back-file.md) was mended.

## How it showed

A receiver was killed as it announced a file, and restarted while its folder was away. `revoke --wait` exited 0, and the grantors still accepted a request under the dead run's name.

## Cause

Registering again frees the dead run's units. The announcement was revoked only afterwards, once the log in the folder could be read. That had been taken for an instant, but lasts for as long as the folder's disk is missing.

## Fix

The name is kept in the home, and `serve` revokes it before it registers. The folder's log no longer has it.

Each version costs two syncs of the home in place of one of the log. Each start costs one command for each share that has had a delivery. A home that is restored from an older copy has an older name, and revokes only that.

## Test

`a_late_copy_of_a_commit_is_refused_once_the_receiver_has_given_it_up` in `tests/cli/writes/turns.rs`.
