# What a restarted receiver places passes for its owner's change

Area: writes. State: fixed.

## Found by

Two independent testers, of editing and of the earlier leads.

## How it shows

A receiver is killed while it names a delivery's files, and the owner reverts that delivery. After the restart every `share` of the folder exits with 2. In a second case, a later `share` brings back an empty folder that another owner has deleted.

## Cause

Settling placed every file, but recorded only those that the newest version still had. It never recorded the folders that it made above a deleted path.

## Fix

It records all that it places. A row that the newest version does not bear out keeps its earlier number, so the folder is merely behind there, and has not seen the revert.

## Test

`a_delivery_that_is_reverted_while_its_receiver_is_dead_leaves_the_folder_merely_behind` in `tests/cli/writes/unshared.rs`.
