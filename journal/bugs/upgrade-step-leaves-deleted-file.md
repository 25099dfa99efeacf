# The upgrade's `get --adopt` left a file that had just left the share

Area: get. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

An owner deleted a file between the upgrade and a copy's `get --adopt`. Later runs of `get --delete` left it, and said so.

## Cause

`--adopt` takes over what has left the share only together with `--delete`. The changelog's step did not say that.

## Fix

The step now does.

## Test

`copies::whose::a_copy_of_release_0_4_is_updated_and_loses_nothing_until_it_is_adopted` in `tests/cli` runs the step in that form.
