# A job's `--wait` succeeded though no mirror had its files (fixed)

## Found by

[A trial of mirrors](../trying-mirrors.md), which deleted a job's folder after each exit 0.

## How it showed

`share job --path renders/sh1 --wait` exited 0 if the share had no mirror, only on-demand ones, or only mirrors of other paths. The frames went with the folder.

The same wait failed for no cause in two cases. A stopped mirror of other paths failed it. So did a former publisher, which counts as a mirror until it publishes again: with two owners, 24 of 49 waits exited 6.

## Cause

The wait asked whether every mirror was done, and never whether every file had a mirror.

## Fix

It waits for the mirrors of its paths, and then checks that those that confirmed cover each file. A mirror that has stopped being one, or is past the version, matters only if they do not.
A file with no mirror is named. With `--path` that is exit 6.

## Test

The last three tests in `tests/cli/mirror_upkeep/farms.rs`.
