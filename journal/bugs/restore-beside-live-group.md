# A restore beside a working group took the administrator out of it

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

An operator rehearsed a restore from the real home. The next `remove --wait` said that 0 units were outstanding, and 100 of 100 later reads were served.

## Cause

`grantor restore` replaced the home's `group.json` unasked, so later commands went to the rehearsal's group.

## Fix

It exits 2 if the home's group answers, unless `--leave-group` is given. The former file is kept as `group-ID.json`. A repeat of the same restore asks nothing.

The cost: a real restore first waits a few seconds for the lost group. A group that works but cannot be reached from that machine passes for lost.

## Test

`tests/cli/restore/moving_over.rs`, `a_restore_takes_no_device_out_of_a_working_group_unasked`.
