# Idle lists busy devices

Area: command. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A grantor is replaced by a spare that was started earlier. `devices --idle` lists about half of the devices that ran a command a second ago.

## Cause

The spare's record began at its process's start, and the removed grantor's contacts went with it.

## Fix

Each grantor's record counts only from the last time that it saw a member leave. See [One lifetime](../one-lifetime.md).

## Test

`no_device_is_idle_for_a_time_whose_contacts_a_grantor_has_lost` in `tests/cli/lifetimes.rs`.
