# An interrupted `grantor init` could not always be run again

Area: grantors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

After Ctrl-C during the wait for the first leader, the same command exited 2.

## Cause

Any home that had a roster was refused.

## Fix

It goes on if the roster has the same members and the device has the given name. It never founds again from such a home.

## Test

`init_can_be_run_again_by_the_founder_with_the_same_arguments` in `tests/cli/operating.rs`.
