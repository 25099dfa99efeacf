# `Client::unshare` took the last copy

Area: pruning. State: fixed.

## Found by

An independent tester of the known issues.

## How it showed

With the publisher's folder gone, a program's call succeeded where the command refused, and none of 6 files was left.

## Cause

The check was in the command.

## Fix

It is now in `Client::clear`, which `Client::prune`, `Client::unshare` and the commands all call. A program that sends the bare request ends the share, but its mirrors keep a last copy: see [the gate](../one-gate-for-deletion.md).

## Test

`a_program_cannot_take_the_last_copy_unawares` in `tests/cli/pruning/last_copies.rs`.
