# After a restore, a mount serves its cached files for good

Area: mount. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

The group is restored, and a reader's home gets the new `group.json`. Its mount goes on serving cached files, even once the device is removed. `unmount --check` exits with 0 if the job read only those.

docs/backups.md: no earlier capability works in the new group, and a mount stays "so that its job gets errors". Files that are not cached do fail. In release 0.6 too: yes.

## Cause

[The mount no longer watches `group.json`](restore-empties-a-mount.md). So it takes the lost group for an outage, in which cached bytes stay readable.

## Fix

None has been tried.

## Test

`scripts/known-bugs/clients/mount-keeps-its-cache-after-a-restore.py` is expected to fail.
