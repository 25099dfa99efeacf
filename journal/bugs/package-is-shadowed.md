# The package installed behind a program that was copied by hand

Area: command. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

On a host that was set up by 0.5's manual, the package installed without a word. Its services and shells still ran 0.5, which upgraded machines refuse.

## Cause

`/usr/local/bin` and `/etc/systemd/system` come before the package's folders.

## Fix

The package refuses to install there, and names the files. It does not delete them, as they are the operator's. A message alone would scroll past in a fleet's log.

## Test

`upgrade_steps::the_package_refuses_a_host_where_another_program_would_run_in_its_place` in `tests/cli`.
