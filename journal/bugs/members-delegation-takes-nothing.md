# A member's delegation sets nothing aside

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

A member of a team ran `delegate --reads 5` on a grant of 10, with no `--pooled`. It then read all 10 itself, and the job's first read exited with 5. Delegating 100,000 also exited with 0. The team's count held.

## Cause

Every child of a pooled capability is pooled, and a member's leaf is pooled. The command does not say so.

## Fix

A member's leaf stands for its team's capability. A child that is not pooled takes its units from the team's count, and gives them back there. `Tree::reserved_from` is the one place that says where a count's units came from.

Refusing the command would have broken each member's program that delegates as the manual says. Children that release 0.6 made stay pooled.

## Test

`a_members_delegation_sets_its_count_aside_until_it_is_revoked`, in the ledger's `teams/leaves.rs`. The random histories with a team check the promises under such children.
