# A team gets a delegation that no member can read

Area: people. State: fixed.

## Found by

A second independent tester of the core, on release 0.8.

## How it shows

`delegate --to team:T` at the last level exited 0 and took its count. Each member's read exited 2.

## Cause

Members read under leaves of their own, which need one more level.

## Fix

The leader refuses such a delegation, and says that a team takes two levels.

## Test

In the ledger's tests: `capabilities::a_team_gets_no_delegation_at_a_level_that_leaves_none_for_its_members`.
