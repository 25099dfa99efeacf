# The first folder that was shared after an upgrade could undo another owner's fix

## Found by

An independent tester of the fixes to reading and publishing.

## How it showed

After an upgrade from 0.4, an old copy on a stick was shared before the real folder. It exited 0, and the newest version had the flaw again.

## Cause

The lists of 0.4 name no folder, so the first one got the device's [base](../bases.md).

## Fix

A whole version is served from the folder that it was read from. Where owners are several, that folder gets the base and any other is a stranger.

The guess remains if the device's last version was of some paths only, or its folder is gone. To give no folder the base was rejected: every owner of such a share would be refused its first edit.

## Test

`reverts::an_old_copy_is_a_stranger_though_it_is_the_first_to_be_shared_after_release_0_4` in `tests/cli`.

`scripts/known-bugs/reading/first-folder-after-upgrade.py` is an expected failure for what remains.
