# `sys.exit(0)` in a block dropped the file in silence

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A job wrote its report, and called `sys.exit(0)` inside the `with` block. It exited 0, and delivered nothing.

## Cause

`SystemExit` is an exception, so the file was discarded. But it prints nothing.

## Fix

The close raises `ValueError`, so the job fails. Delivering would be wrong: a handler of SIGTERM exits in the same way amid a file.

## Test

`test_an_exit_with_a_file_open_is_no_success` in `python/tests/test_closing.py`.
