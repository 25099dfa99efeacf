# After a restore, a mount serves its cached files for good

Area: mount. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

The group is restored, and a reader's home gets the new `group.json`. Its mount goes on serving cached files, even once the device is removed. `unmount --check` exits with 0 if the job read only those.

docs/backups.md: no earlier capability works in the new group, and a mount stays "so that its job gets errors". Files that are not cached do fail. In release 0.6 too: yes.

## Cause

[The mount no longer watches `group.json`](restore-empties-a-mount.md). So it takes the lost group for an outage, in which cached bytes stay readable.

## Fix

A mount, also that of `run`, watches its home's `group.json`. It takes another group for the end of its capability: it drops its cache, refuses every read as revoked, and stays mounted.

## Test

`what_runs_until_it_is_stopped_ends_when_its_home_moves_to_the_restored_group` in `tests/cli/restore/moving_over.rs`.
