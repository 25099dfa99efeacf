# A mirror on a FUSE disk took deleted files for its copy

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to stores.

## How it showed

A share was read, unshared, shared again and mirrored again within seconds. The mirror was complete, and its files then vanished.

## Cause

FUSE keeps a file that is deleted while open under a hidden name, until it is closed. The search for files that no version knows of found those, and on a disk with no links it renames what it finds.

## Fix

That search passes over the names that FUSE and NFS give such files. At first it went by their beginnings, and a tester showed that it missed a shared `.nfs-mounts`.

## Test

`a_file_that_was_deleted_while_open_on_a_fuse_disk_is_not_taken_into_a_version` in `tests/cli/mirror_upkeep/own_stores.rs`. It makes such a name by hand. The tester's script showed it on exFAT.
