# A log that nobody read stopped the grantors and the gateway

Area: command. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

With stderr a full pipe, all three grantors blocked at their next election, and `revoke` said that there was no majority. None obeyed SIGTERM.

## Cause

The thread that logged also wrote the line.

## Fix

Lines go into a bounded queue that a thread of its own writes. What does not fit is dropped and counted. See [outputs](../outputs.md).

## Test

`tests/cli/outputs.rs`, `servers_work_and_stop_while_nothing_takes_their_log`.

## Tried and dropped

Making stderr non-blocking was not built: the flag belongs to the pipe, so it would also change the caller's own writes.
