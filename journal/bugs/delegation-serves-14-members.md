# Delegation serves 14 members

Area: people. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

`delegate --to team:` succeeds with no note. The 15th member is denied.

## Cause

`ledger/issue.rs` `delegate` counts a team as one leaf.

## Fix

The delegation is refused unless the parent's limit on leaves has room for every present member, as one to the same devices by name is. The refusal names `top-up --leaves`.

The limit cannot give way, since it is the issuer's bound on a leak. Asking for room for the team's whole limit would refuse every delegation under the defaults, 16 devices and 16 leaves. So a member that joins later, or whose place another delegation has taken, can still be denied.

## Test

`a_delegation_to_a_team_needs_a_leaf_for_each_present_member`, in the ledger's `teams/leaves.rs`.
