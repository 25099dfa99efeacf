# Replacement cannot share beside partial mirrors

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Serving mirrors hold the share between them. The last command of docs/guides/server-is-lost.md exits 6, even in a full and current copy. It advises the options that replace everything.

## Cause

`newest::list` needs one grant of all paths, though each mirror has the whole list. This comes from reading the code.

## Fix

If no peer holds all, `share` lists the mirrors' paths together, once a manifest shows that they are the whole version.

## Test

`a_copy_of_two_partial_mirrors_takes_over_from_a_lost_publisher` in `tests/cli/fetched_copies.rs`.
