# Removed portal never exits

Area: people. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A removed device's portal keeps running, and refuses every link. Its unit expects exit 4.

## Cause

An idle portal asks the grantors nothing, so it never heard of its removal. Nor did an idle `share --watch`.

## Fix

Both ask every 5 s, as part of their [lifetime](../one-lifetime.md).

## Test

`every_server_and_watch_of_a_removed_device_exits_with_4` in `tests/cli/lifetimes.rs`.
