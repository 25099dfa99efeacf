# Sticky folder refuses second users receive

Area: writes. State: fixed.

## Found by

An independent tester of the fixes to deliveries. Those fixes brought it.

## How it showed

An artist shares a folder of mode 3775, with the umask 002. `receive` by another user of its group exits 1: "Permission denied". docs/publishing.md, "One folder, several users".

## Cause

`dir.rs`, `give_access_of` takes the group's right to write from `.countdown` under a sticky folder. This comes from reading the code.

## Fix

`.countdown` and `.received` are sticky like the folder. The records in them keep the group's right to write, and lose only that of others.

## Test

`under_a_locked_or_sticky_top_folder_each_user_publishes_the_deletion_of_the_others_file` in `tests/cli/writes/users.rs`.
