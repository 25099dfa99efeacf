# `mirror add` succeeds on a peer that has adopted the shared folder itself

Area: mirrors. State: open.

## Found by

A lead of [an independent tester of the late fixes](../tester-of-the-late-fixes.md).

## How it showed

A peer adopts the very folder that the owner shares, and `mirror add` exits with 0. The owner deletes a file, and a pinned grant's read of it exits with 6.

## Cause

An adopted folder is the mirror's copy, and `mirror add` does not ask whether that is the original. [`share --wait` does](wait-counts-an-adopted-source.md).

## Fix

None. No file can outlast its deletion without a second copy, and a peer adopts a folder so as to have none. These were weighed, and not built:

| If the adopted file is the original | Why not |
|---|---|
| The mirror stores it, as for `--wait` | A server that adopts what a workstation shares over NFS would copy the share into its home. Two tests in `tests/cli/mirror_upkeep/adopted_sources.rs` require that `mirror add` stores nothing |
| `mirror add` fails | It would fail for that server, which does keep the share readable while the workstation is off |
| The mirror links it into its store | That works only on one disk, changes the owner's status times, and follows an edit in place |

Run `share --wait` before you delete shared files.

## Test

`scripts/known-bugs/operator/mirror-add-counts-an-adopted-original.py` is expected to fail.
