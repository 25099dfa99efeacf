# After a restore, `share --path` said to try again for ever

Area: restore. State: fixed.

## Found by

The random show of several owners, in seed 1, once it had a restore.

## How it showed

It exited 6 for two minutes on end, where `--path` is refused anyway.

## Cause

The wait for the device's mirror came before the check for a restore.

## Fix

It no longer waits then, so it exits 2 and says to share all of the latest files first.

## Test

`random_show::owners` in `tests/cli`.
