# Idle after an old disk

Area: command. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

`devices --idle` lists busy devices after one grantor of three comes back with an old disk.

## Cause

`ContactBook::load` trusted an old file's `began_ms`. So did a start after a crash, whose file lacks up to a minute.

## Fix

A record counts only from the grantor's last recovery or crash. See [One lifetime](../one-lifetime.md).

## Test

`no_device_is_idle_for_a_time_whose_contacts_a_grantor_has_lost` in `tests/cli/lifetimes.rs`.
