# An old copy of a sole voter undoes a revocation in a group of three

Area: grantors. State: open.

## Found by

An independent tester of the fixes to links, restores and grantors.

## How it showed

A group shrinks to one grantor and grows to three again, and that grantor is put back from a copy of the time when it was alone. It leads a group of one. A peer and a reader that were off since then use a capability whose `revoke --wait` had exited with 0.

That breaks B1. docs/grantors.md says that no revocation is undone with one old disk in a group of 3, and that a grantor with no proof that knows no running member waits for its founder. An administrator's `status` does exit with 6. Release 0.6 has it too.

## Cause

With no proof a grantor waits for every member that it knows, and this one knows only itself. [It takes no introduction](old-sole-voter-joins-with-its-own-entries.md), so it stays a rival. Devices that saw no later entry cannot tell.

## Fix

None was built. That disk is, byte for byte, the disk of a grantor that is still alone and has rebooted. If the later members are cut off from it, both also hear the same messages. So any rule that lets the one start by itself lets the other start too.

| Option | Why not |
|---|---|
| A sole voter with no proof waits for `--vouch` or its founder | It closes the hole, but every group of one would stop at each reboot until a person came. Release 0.6 restarts by itself. This is the choice left to make |
| It stops once a later member introduces itself | That only narrows the hole, to the time before they meet. It is a change to recovery, which the models do not cover yet |
| `grantor remove` refuses to leave one member | A group can also be founded with one, and grow |

## Test

`scripts/known-bugs/operator/old-sole-voter-undoes-a-revocation.py` is expected to fail.
