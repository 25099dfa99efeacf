# Sticky folder refuses second users receive

Area: writes. State: open.

## Found by

An independent tester of the fixes to deliveries. Those fixes brought it.

## How it showed

An artist shares a folder of mode 3775, with the umask 002. `receive` by another user of its group exits 1: "Permission denied". docs/publishing.md, "One folder, several users".

## Cause

`dir.rs`, `give_access_of` takes the group's right to write from `.countdown` under a sticky folder. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/writes/sticky-folder-refuses-second-users-receive.py` shows it.
