# The user's folder was renamed

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

The share gained its name in the other Unicode form, and the user's paths broke.

## Cause

`respell` did not ask the guard.

## Fix

What holds anything of the user's keeps its name.

## Test

`tests/cli/copies/whose.rs`: `the_users_names_stay_though_they_look_like_the_copys`.
