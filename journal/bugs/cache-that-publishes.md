# An on-demand mirror did not serve the version that it published

Area: on-demand. State: fixed.

## Found by

An independent tester of the core.

## How it showed

A co-owner that was an on-demand mirror ran `share`. For up to three minutes, reads of the new files exited 6, and no mirror could copy them.

## Cause

Publishing ends the device's appointment on demand, but its `serve` heard of that only in its next round. Until then it tried to fetch what only it had.

## Fix

When a fetch fails, the mirror looks in its own library. If the version is there, it reads its appointments again and answers the read by them.

## Cost

One look at the library for each fetch that fails.

## Test

`an_on_demand_mirror_that_publishes_serves_its_version_at_once` in `tests/cli/on_demand/commands.rs`.

## Tried and dropped

Looking in the library at every miss. That takes a thread and the disk while the read holds a unit.
