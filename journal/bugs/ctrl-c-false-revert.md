# After Ctrl-C, a device was refused for undoing its own change

Area: publishing. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of publishing.

## How it showed

`share --path` was interrupted just after it had published. The next one exited 2, and named the file that it had itself published.

## Cause

The base was recorded after the publication.

## Fix

The new bases are stored as pending before the publication. The next run confirms them if the group has their version. See [bases](../bases.md).

## Test

`reverts::a_failure_just_after_publishing_costs_no_base` in `tests/cli`.
