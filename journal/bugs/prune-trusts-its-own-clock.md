# `prune --keep-within` deletes all history on a device whose clock is ahead

Area: pruning. State: fixed.

## Found by

Reading the code, while mending [mistyped times](mistyped-times-are-obeyed.md).

## How it shows

With a clock that is a year ahead, every version is older than `7d`.

## Cause

The age was counted back on the device, and compared with the grantors' dates.

## Fix

The audit trail must bear the device's clock out. See [A time names one version](../a-time-names-one-version.md).

## Test

`an_age_is_refused_on_a_device_whose_clock_is_wrong` in `tests/cli/history/times.rs`.
