# A share that began with `--path` refused its sole owner's copied folder

Area: publishing. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of the fixes to reading and publishing, as a lead: in 17 of 43 histories.

## How it showed

After `share show --path a`, a `share` of a copy of `show` exited 2, and said that it would undo changes to files that the share had never had.

## Cause

The [base](../bases.md) of a part leaves out the times of the folders on the way, so it differed from the first version. That difference was taken for another owner's work.

## Fix

The bases note whether this device has published every version. While it has, any folder goes on from the device's base, and a name that was never read is new.

## Test

`reverts::a_sole_owner_that_began_with_a_path_may_go_on_in_a_copy` and `random_show::sole_owner` in `tests/cli`. The second fails in seed 0 without the fix.

## Tried and dropped

The first version was first made its own base. That counted every unread name as seen to be absent, and an independent tester of the fixes had a file come back that another owner had deleted and pruned.
`reverts::a_first_path_does_not_count_as_having_seen_the_rest` shows it.
