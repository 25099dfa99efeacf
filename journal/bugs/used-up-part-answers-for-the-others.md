# By name, a used-up grant is asked for what another could give

Area: reading. State: fixed.

## Found by

An independent tester of reading, on release 0.8.

## How it shows

Newly granted frames exit with 5 beside a used-up grant of their folder. In a mount, a grant with all its reads gives EDQUOT once another that shares a folder on the way is used up.

## Cause

One part was chosen for each path by the scopes alone, and its refusal was final. The mount and the gateway also looked names up in the merged listing of their folder, which every part pays for.

## Fix

The next part is asked after one that is used up. A name is looked up in its own part's listing. See [the design](../each-part-for-itself.md).

## Test

`a_used_up_grant_stops_only_what_no_other_can_give` and `a_grant_that_runs_out_in_a_mount_leaves_the_rest_to_the_others`, in `editing::by_name`.
