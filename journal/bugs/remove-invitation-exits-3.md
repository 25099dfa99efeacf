# Cancelling an invitation worked, and exited 3

Area: access. State: fixed.

## Found by

An independent tester of capabilities, counts and rights.

## How it showed

`remove` of a name that was only invited said that no device has that name.

## Cause

The command then asked what that device had held and appointed, and returned the refusal.

## Fix

After a removal that succeeded, that refusal can only mean an invitation, which holds nothing.

## Test

`remove_says_which_roles_ended_and_tells_the_truth_when_repeated` in `tests/cli/receipts/endings.rs`.
