# A refused `put --replace` advised `put --replace`

Area: writes. State: fixed.

## Found by

A tester that played a studio's week from the manual alone.

## How it showed

Under a grant without `--overwrite`, `put --replace` of another's file failed, and its advice began with `put --replace`. In release 0.7 too.

## Cause

The advice looked at the capability's rights, and not at what had been asked.

## Fix

It now says that `--replace` needs a grant with `--overwrite`.

## Test

`a_refused_replace_advises_the_grant_that_it_lacks` in `tests/cli/writes/retakes.rs`.
