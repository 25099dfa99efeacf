# Locked top folder loses a deletion

Area: writes. State: open.

## Found by

An independent tester of the fixes to deliveries. Those fixes brought it.

## How it showed

The top folder has mode 2755, the group may write in `shots`, and all have the umask 002. An artist shares a new file, and the lead deletes it. The lead's `share` exits 0 with "this folder is behind", and the share keeps the file. publish-3.

## Cause

`dir.rs`, `give_access_of` ignores a umask that is wider than the top's mode, so the artist's record goes to its home. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/writes/locked-top-folder-loses-a-deletion.py` shows it.
