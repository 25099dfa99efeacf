# A team's automatic name could look like another device's

Area: access. State: fixed.

## Found by

An independent tester of teams and links, as a lead.

## How it showed

`farm-l` was invited. The team `farm` then named its first member `farm-1`.

## Cause

Only the leader judges names, since Unicode's tables may change. A member's name is chosen when the log is applied.

## Fix

The leader refuses a device whose name looks like one that a team would give, and a team that would give such a name. A pair from before the upgrade stays.

## Test

`no_name_looks_like_one_that_a_team_will_give` in the ledger's `teams/admitting.rs`.
