# Dismissed cache keeps its files

Area: mirrors. State: fixed.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

After `revoke --holder --wait`, a running on-demand mirror keeps its cache. One run took 97 s to delete it. `mirror deny` and the owner's removal leave it too.

## Cause

Only `mirror remove` prompts the mirror. Otherwise it read its appointments every two minutes.

## Fix

While its cache holds anything, a mirror reads its appointments about every 5 s. That covers every command that can dismiss it, and a prompt that is lost.

Prompting from each command was not taken: `leave`, `owners --remove` and `remove --team` would need it too, and a caller may not reach the mirror. A word in the grantors' notices would spare the question, but changes the path of refills.

It costs the grantors one small query from each such mirror in that time. `revoke --holder --wait` still returns before the deletion, though the mirror then serves nothing.

## Test

`a_cache_is_emptied_however_its_mirror_is_dismissed` in `tests/cli/lifetimes.rs`.

The test's first form passed without the fix, as the old round fitted within a test's patience. It now allows 30 s in all, in which the group is quiet.
