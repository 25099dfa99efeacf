# An owner that cannot write its top folder cannot receive

Area: writes. State: open.

## Found by

An independent tester of a studio with several Unix users.

## How it showed

The show's top folder is locked, and only `renders` is open to the server. `share` works, and `receive` exits 2.

## Cause

The receiver's log lies in the top folder's `.countdown`.

## Fix

The error now names the cause, if `--folder` is given. A log in the home, where `share` puts its record, was weighed and not built. Other users' `share` must read that log to leave out unconfirmed files, so they could then publish a revoked writer's work. Let the owner write `.countdown` there.

## Test

`scripts/known-bugs/writes/locked-top-folder-cannot-receive.py` is expected to fail.
