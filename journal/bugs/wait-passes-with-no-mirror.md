# A job's `--wait` succeeded though no mirror had its files

Area: mirrors. State: fixed.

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

## The whole folder too

The exception for a wait without `--path` was a guess about the caller: that a share's main folder stays. A laptop that is about to be wiped shares its whole folder, and exit 0 told it to go on.
Now there is one rule: `--wait` exits with 0 only if a full mirror has every file that it covers. The version is published either way.

It was put off because it broke "about 50" tests. It broke 81 of the 502 that were run, but through only 21 lines. Each passed `--wait` to a share with no mirror, or with a mirror of some paths.
Three of those lines never have a mirror, and lost the option. The others call `await_any_mirrors`, which allows this one refusal. That is as strict as before, since the refusal comes only after every mirror has confirmed.
`a_wait_fails_while_no_mirror_is_appointed_to_one_of_its_files` asserted exit 0 for the whole folder, and now asserts 6.
