# `share --path` was refused just after another owner had published

Area: publishing. State: fixed.

## Found by

The random show with several owners, in its first two seeds.

## How it showed

An owner who is a mirror shared its own shot. It exited 2 with "share the whole folder once", and a new watch ended the same way. For an owner who has only that shot, the advice would drop all else.

## Cause

`--path` builds on the library's record of the newest version. The device's mirror takes a moment to copy that, and its absence counted as bad input.

## Fix

A mirror is waited for, up to 10 s, and then the exit code is 6, which a watch tries again. A device that is no mirror is told how to become one.

## Test

`reverts::a_path_waits_for_the_devices_own_mirror` and `random_show::owners` in `tests/cli`.
