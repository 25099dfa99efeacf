# `put` hung behind a suspended `share`, and its file was unreadable meanwhile

Area: writes. State: fixed.

## Found by

An independent tester of writes.

## How it showed

`put` was still waiting after 75 s. Its retake had displaced the confirmed take, so readers got exit 7.

## Cause

The rename came before the wait for the turn, and that wait had no end.

## Fix

The turn comes first, and a waiter gives up on a holder that shows no life. See [a folder's turn](../a-folders-turn.md).

## Test

`writes::turns::behind_a_suspended_command_put_and_share_exit_6_and_the_confirmed_take_stays` in `tests/cli`.
