# Locked top folder loses a deletion

Area: writes. State: fixed.

## Found by

An independent tester of the fixes to deliveries. Those fixes brought it.

## How it showed

The top folder has mode 2755, the group may write in `shots`, and all have the umask 002. An artist shares a new file, and the lead deletes it. The lead's `share` exits 0 with "this folder is behind", and the share keeps the file. publish-3.

## Cause

`dir.rs`, `give_access_of` ignores a umask that is wider than the top's mode, so the artist's record goes to its home. This comes from reading the code.

## Fix

The record keeps the group's right to write if the umask gives that, as in release 0.6. Under the umask 022 the artist's record still goes to its home, and the lead's deletion is still not published.

## Test

`under_a_locked_or_sticky_top_folder_each_user_publishes_the_deletion_of_the_others_file` in `tests/cli/writes/users.rs`.
