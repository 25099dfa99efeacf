# A manager's removal is judged by an incomplete list

Area: access. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

A manager removed a member that had delegated to an outsider, and one that managed another team. The outsider lost its capability, and the other team its invitation. But it could not remove a member that had once shared and unshared a folder.

## Cause

The list of reasons lacked delegations and the role of a manager, and counted shares that had ended.

## Fix

The check now goes through all that the removal would revoke, and refuses if a holder is outside the team. It knows of managers, and ignores ended shares and the roles that a device gave itself.

## Test

`a_manager_is_refused_for_just_as_long_as_a_removal_would_reach_outside_the_team`, in the ledger's `endings/reach.rs`.
