# A share that began with `--path` refused its sole owner's copied folder

## Found by

An independent tester of the fixes to reading and publishing, as a lead: in 17 of 43 histories.

## How it showed

After `share show --path a`, a `share` of a copy of `show` exited 2, and said that it would undo changes to files that the share had never had.

## Cause

The [base](../bases.md) of a part leaves out the times of the folders on the way, so it differed from the first version. That difference was taken for another owner's work.

## Fix

A first version has nothing but what was read, so it is its own base.

## Test

`reverts::a_sole_owner_that_began_with_a_path_may_go_on_in_a_copy` and `random_show::sole_owner` in `tests/cli`. The second fails in seed 0 without the fix.
