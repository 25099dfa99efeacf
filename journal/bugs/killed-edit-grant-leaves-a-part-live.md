# A killed `grant --edit` leaves some of its holders live

Area: access. State: fixed.

## Found by

A second independent tester of the core, on release 0.8.

## How it shows

`grant --edit` to 300 holders was killed while it confirmed. The next command said that it had revoked what the failed request issued. 256 holders kept their rights for good.

## Cause

An edit grant is one request for each 256 holders. Each was confirmed, and its file deleted, before the next. So a kill between two left no trace of the first.

## Fix

All requests of a command are confirmed before any file goes, and the file that goes last lists the others. So one deletion decides for all. It costs one sync, and only a command with several requests that lend.

Confirming first was not enough: a kill between two deletions left the same hole, only narrower. One file for the whole command would have lost a request whose answer never came, in a command that then goes on and succeeds.

## Test

In `tests/cli`: `receipts::requests::a_command_of_several_requests_that_is_killed_at_its_last_step_leaves_none`.
