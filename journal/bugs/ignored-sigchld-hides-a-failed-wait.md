# Ignored sigchld hides a failed wait

Area: python. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

The program ignores SIGCHLD, and a peer with units is paused. `delegate(wait=True)` ends with no error, and 48 units are outstanding. The revocation itself stands.

## Cause

`_device.py`, `Command.result` trusts `returncode`, which Python makes 0 at ECHILD. A refused write raises `JSONDecodeError` for that reason. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/clients/ignored-sigchld-hides-a-failed-wait.py` shows it.
