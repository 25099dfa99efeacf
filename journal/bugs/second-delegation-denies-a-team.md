# A later delegation takes the leaves of a team's members

Area: access. State: open.

## Found by

An independent tester of the core.

## How it showed

A dispatcher with the default `--leaves` delegates twice to a team of seven, and both commands exit with 0. A member's first read under the earlier delegation can then exit with 4, as no leaf is left. `top-up --leaves` mends that.

docs/teams.md says that every member can use a team's id, and that `delegate` needs room for each present member. The known issues name only members that join later. In release 0.6 too: yes.

## Cause

`delegate` checks for the members' room with `leaves_needed_by`, but sets none aside. `require_leaves` counts only leaves that have been drawn, so any later delegation, also to one device, can take that room.

## Fix

None has been tried.

## Test

`scripts/known-bugs/grantors/second-delegation-denies-a-team.py` is expected to fail.
