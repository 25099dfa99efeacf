# `mirror verify` takes the shared folder for a copy

Area: mirrors. State: fixed.

## Found by

A [second independent tester of the operator's tools](../testers-after-0-8.md), on release 0.8.

## How it shows

A peer adopts the shared folder itself, with no `--in-place`. `mirror add` exits with 6, as there is no copy. The appointment stays. `mirror verify` then exits with 0, and `mirror list` gives no reason.

## Cause

From reading release 0.8. Only `mirror add` calls `require_second_copies`, and it leaves the appointment.

## Fix

It ended with the rule that [a command which says "safe" asks the mirror](../asking-for-a-copy.md). `mirror verify` now asks whether an adopted folder is the shared one, as `mirror add` does. `mirror list` still gives no reason.

## Test

The tester's script shows the bug in release 0.8, and passes now. No test in the repository plays this case of `verify` yet.
