# After a restore, a mount serves its cache and passes `unmount --check`

Area: mount. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A group is restored, and the home of a following mount gets the new `group.json`. The mount goes on serving cached files that the owner has since replaced or withdrawn, even once its device is removed. If the job reads only those, `unmount --check` exits 0.

docs/backups.md says that no earlier capability works (O2), and that a mount stays "so that its job gets errors". docs/mount.md allows cached reads only while neither a grantor nor a peer is in reach, and here both are. Uncached files give EIO. In release 0.6 too: yes.

## Cause

[restore-empties-a-mount](restore-empties-a-mount.md) took `Lifetime` from `mount`, and put nothing in its place. So the mount never learns that its home has moved, and takes the restore for an outage without end.

## Fix

A mount, also that of `run`, watches its home's `group.json`. It takes another group for the end of its capability: it drops its cache, refuses every read as revoked, and stays mounted.

## Test

`what_runs_until_it_is_stopped_ends_when_its_home_moves_to_the_restored_group` in `tests/cli/restore/moving_over.rs`.
