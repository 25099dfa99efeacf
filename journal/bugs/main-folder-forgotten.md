# The folders of 16 jobs cost the main folder its base

Area: publishing. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of the fixes to reading and publishing.

## How it showed

After 16 runs of `share --path` from new folders, the main folder was refused an edit of its own last change to a file that another owner had once changed.

## Cause

Only the last 16 folders kept a [base](../bases.md#whose-base).

## Fix

Folders that were ever read whole have 16 places, and the others 16 of their own. A main folder that only ever shares paths can still be pushed out, and is then refused too much.

## Test

`reverts::the_folders_of_many_jobs_do_not_cost_the_main_one_its_base` in `tests/cli`.
