# A killed `delegate` leaves a loan that nobody knows

Area: access. State: fixed.

## Found by

An [independent tester](../trying-access.md) of access and watches.

## How it showed

Of 1,019 delegations that were killed at a random moment, 60 stayed live with no id printed and no request stored. So did one whose stdout was a full disk.
Ctrl-C during a look-up left the device's grant to itself, with a count of 2^53.

## Cause

The request's file was deleted, and its folder synced, before the ids were printed.

## Fix

The file stays until the ids are written, or until a look-up has revoked its grant. A kill must fall on one side of the deletion:

| Order | What a kill can leave |
|---|---|
| Delete, sync, print | A live loan that nobody can name: 60 in 1,019 kills |
| Delete, print, sync | The same, more rarely, and always if stdout fails or blocks. Not built |
| **Print, delete, sync** | A printed id that is then revoked: 10 in 774 kills, and 21 in 2,042. No unknown loan in either run |

The last fails safely, as its caller saw the command fail. In the second run, none of the 1,995 delegations that exited with 0 was revoked.

## Test

`a_delegation_that_is_killed_before_it_has_printed_the_id_is_revoked`, `a_delegation_whose_id_cannot_be_written_can_be_repeated` and `a_look_up_that_is_killed_leaves_no_grant` in `tests/cli`.
