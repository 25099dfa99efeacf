# A member's delegation sets nothing aside

Area: access. State: open.

## Found by

An independent tester of the core.

## How it showed

A member of a team ran `delegate --reads 5` on a grant of 10, with no `--pooled`. It then read all 10 itself, and the job's first read exited with 5. Delegating 100,000 also exited with 0. The team's count held.

## Cause

Every child of a pooled capability is pooled, and a member's leaf is pooled. The command does not say so.

## Fix

None was tried. Setting units aside under a pooled leaf changes how counts work. Refusing the command would break each member's program that delegates as the manual says.

## Test

`a_members_delegation_that_is_not_pooled_takes_its_count_or_is_refused`, in the ledger's `teams/leaves.rs`, is expected to fail.

`scripts/known-bugs/grantors/members-delegation-takes-nothing.py` shows it.
