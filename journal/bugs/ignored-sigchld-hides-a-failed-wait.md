# Ignored sigchld hides a failed wait

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

The program ignores SIGCHLD, and a peer with units is paused. `delegate(wait=True)` ends with no error, and 48 units are outstanding. The revocation itself stands.

## Cause

`_device.py`, `Command.result` trusts `returncode`, which Python makes 0 at ECHILD. A refused write raises `JSONDecodeError` for that reason.

## Fix

A command has succeeded only if it has also printed a result, and no refusal.

## Test

`python/tests/test_processes.py`, `test_a_failed_wait_is_raised_in_a_program_that_ignores_sigchld`.
