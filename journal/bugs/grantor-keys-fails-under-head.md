# `grantor keys` exited 1 when its reader left

Area: command. State: fixed.

## Found by

The test of outputs, once it ran that command.

## How it showed

With its output closed it exited 1, as only a command that changes something should.

## Cause

It was not in the list of commands that only print.

## Fix

It is.

## Test

`outputs::so_it_is_with_the_commands_of_grantors` in `tests/cli`.
