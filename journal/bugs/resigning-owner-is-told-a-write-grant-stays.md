# An owner that resigns is told that its write grant stays

Area: access. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

An owner removed itself, and was told that the farm's write grant stayed. It was revoked.

## Cause

A former owner may not list a share's grants. So the command listed them beforehand, and applied its own copy of the ledger's rule, which lacked write grants.

## Fix

The copy is deleted. A former owner may ask which of some grants are still live.

## Test

`a_device_that_resigns_or_leaves_is_told_what_has_ended_with_it`, in `tests/cli/receipts/endings.rs`.
