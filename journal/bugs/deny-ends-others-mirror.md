# `mirror deny` of one owner ended a mirror that a second had asked for

Area: access. State: fixed.

## Found by

An independent tester of owners and mirrors.

## How it showed

A contractor and the studio both ran `mirror add`. The peer denied the contractor, and the studio lost its mirror. Removing the contractor did the same if it had repeated the studio's `mirror add` under release 0.4.

## Cause

A denial ended an appointment if any of its givers was denied. The upgrade took the last appointment in the trail for the only one.

## Fix

A denial withdraws the denied givers, as a removal does, and the appointment ends with the last. The upgrade replays the trail by the rule of the command. It counts an earlier giver only if that is still an owner, and no dismissal lies between.

## Test

`a_denial_leaves_a_mirror_to_another_owner_that_asked_for_it` and `a_mirror_that_was_asked_for_again_under_release_0_4_has_both_givers` in `crates/ledger/tests/ledger/endings/roles.rs`. The random test's model had the old rule, and now has one rule for both commands.

## Cost

The remaining owner's limit in bytes then applies to the copy.
