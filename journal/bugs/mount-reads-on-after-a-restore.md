# After a restore, a mount serves its cache and passes `unmount --check`

Area: mount. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

A group is restored, and the home of a following mount gets the new `group.json`. The mount goes on serving cached files that the owner has since replaced or withdrawn, even once its device is removed. If the job reads only those, `unmount --check` exits 0.

docs/backups.md says that no earlier capability works (O2), and that a mount stays "so that its job gets errors". docs/mount.md allows cached reads only while neither a grantor nor a peer is in reach, and here both are. Uncached files give EIO. In release 0.6 too: yes.

## Cause

[restore-empties-a-mount](restore-empties-a-mount.md) took `Lifetime` from `mount`, and put nothing in its place. So the mount never learns that its home has moved, and takes the restore for an outage without end.

## Fix

None has been tried.

## Test

`scripts/known-bugs/operator/mount-reads-on-after-a-restore.py` is expected to fail.
