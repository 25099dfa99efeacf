# A revoked writer's files were published after `revoke --wait`

Area: writes. State: fixed.

## Found by

An independent tester of writes. A reader of the code predicted the same for a restart and for the owner's `share`.

## How it showed

A `put` of 200 files exited with 6, as the receiver's home was full. `revoke --wait` succeeded. Once there was room, all 200 were published.

## Cause

A name's unit was spent at the rename. The receiver then tried to publish without end, also after a restart, and any `share` took the files for the owner's.

## Fix

One unit stays in the window until the batch is published or given up. What cannot be published is taken back, at a restart too. `share` leaves out files that a receiver's log has as unsettled. See [a folder's turn](../a-folders-turn.md).

## Test

`writes::turns::a_delivery_that_cannot_be_published_leaves_no_name_and_its_repeat_is_free` and `writes::turns::a_revocation_stops_a_version_that_is_made_already_but_not_the_other_deliveries_in_it` and `writes::turns::neither_a_share_nor_a_restart_publishes_what_a_killed_receiver_had_not_committed` in `tests/cli`.
