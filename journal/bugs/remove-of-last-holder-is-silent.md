# `mirror remove` did not say that it took a version's last mirror

Area: access. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The command exited 0 with its usual line, and a job's pinned version could no longer be read.

## Cause

It did not look.

## Fix

It compares the versions' copies before and after, and names those that have none left. It refuses nothing, since it ends access. No file is deleted, and `mirror add` serves them again.

## Test

`removing_the_last_mirror_of_an_earlier_version_says_so` in `tests/cli/pruning/last_copies.rs`.
