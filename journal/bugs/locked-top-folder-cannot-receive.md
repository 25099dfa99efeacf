# An owner that cannot write its top folder cannot receive

Area: writes. State: fixed.

## Found by

An independent tester of a studio with several Unix users.

## How it showed

The show's top folder is locked, and only `renders` is open to the server. `share` works, and `receive` exits 2.

## Cause

The receiver's log lies in the top folder's `.countdown`.

## Fix

Files are staged beside their names, and the log goes to the home if the top folder is closed. That was unsafe while other users' `share` had to read the log to leave out unconfirmed files. Since [the commit](../whole-deliveries.md), none has a real name.

With the log in the home, only that device finishes the renames after a kill.

## Test

`a_server_that_cannot_write_in_the_top_folder_takes_deliveries_below_it` in `tests/cli/writes/users.rs`.
