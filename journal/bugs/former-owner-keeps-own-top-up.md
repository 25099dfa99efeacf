# A former owner keeps its top-up of its own capability

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

An owner grants to a dispatcher, is delegated one read of that, and tops its own capability up by 900. After `owners --remove` it still has those reads, and the command does not name them. They are taken back if another owner made the grant.

`owners --remove` is promised to end what a device gave itself, top-ups included. This is a case that the fix of [top-up-outlasts-its-owner](top-up-outlasts-its-owner.md) missed. In release 0.6 too: yes.

## Cause

`note_top_up` keeps no record if the root's issuer makes the top-up, since the capability "ends with `by` in any case". That holds for `remove`, but a pinned grant outlasts `owners --remove`. By reading, a top-up of a delegation to the owner's team stays too.

## Fix

An issuer's top-up of a child of its grant is recorded if that child is held by the issuer or by a team. The rule that takes top-ups back then finds it. Release 0.6 recorded none, so [the upgrade finds them in the trail](top-up-of-0-6-outlasts-its-owner.md).

## Test

`a_former_owner_loses_its_top_ups_of_what_came_back_to_it_from_its_own_grant` in the ledger's `endings/reach.rs`, with a device and a team.
