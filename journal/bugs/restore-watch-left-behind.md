# After a restore, a running watch never published again

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

For 75 s there was no version, and `status` was clean. Only the watch's own output said "no majority".

## Cause

A link keeps its group for life, and the manual restarted only the serving peers.

## Fix

`serve`, `relay` and `share --watch` look at their home's `group.json` once a second, and exit 6 when it names another group. A service manager then starts them in the new one. A link from before no longer writes its roster over the new group's.

## Test

`tests/cli/restore/moving_over.rs`, `what_runs_until_it_is_stopped_ends_when_its_home_moves_to_the_restored_group`.

## Tried and dropped

Moving the link over in place. A peer's runs, units and share numbers all belong to one group, and a new start already deals with each.
