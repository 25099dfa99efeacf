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

None was built, as each of the three ways gives up more than it mends.

| Way | Against it |
|---|---|
| Let the member draw past the limit | The limit is the issuer's bound on a leak |
| Set a leaf aside for each member at each delegation | A dispatcher that delegates each job to the whole farm, for one node to take, would need jobs times nodes leaves. With the defaults and seven nodes it could run one job, where release 0.6 runs seven |
| Revoke an idle leaf to make room | Its holder's mounts would end, and "idle" takes a clock |

The refusal names `top-up --leaves`, which mends it.

## Test

`scripts/known-bugs/grantors/second-delegation-denies-a-team.py` is expected to fail.
