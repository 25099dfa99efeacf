# `prune` exited 0 while a mirror kept a withdrawn file

Area: pruning. State: fixed.

## Found by

An independent tester of the fixes to access and mirrors.

## How it showed

The newest version had a file that was lost everywhere. `prune --keep 1 --last-copy` succeeded, but the mirror's `newest` tree still had a file that only the pruned version named.

## Cause

A version that lacks files only adds to the tree. [The fix that let such a prune succeed](lost-file-stops-prune.md) deleted the objects, and left the tree's links to them.

## Fix

The mirror makes its tree anew before it says that it has pruned. That takes `--last-copy`. Without it, a prune beside a lost file fails as in release 0.6.

## Test

`a_file_that_no_mirror_got_stops_only_a_prune_that_may_not_take_the_last_copy` in `tests/cli/mirror_upkeep/lost_sources.rs`.
