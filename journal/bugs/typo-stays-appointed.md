# A mistyped `mirror add --path` stayed appointed if its wait failed

Area: mirrors. State: fixed.

## Found by

A lead of an independent tester of the operator's tools.

## How it showed

No peer can list the paths, and the mirror is off. The command exits 6, but the mistyped path stays appointed, and a later `prune` advises `--last-copy`.

## Cause

[The check that dismisses the peer again](refused-typo-empties-the-last-copy.md) ran only after a wait that succeeded.

## Fix

It runs after a failed wait too.

## Test

`a_mirror_of_one_folder_that_has_the_last_copy_can_be_added_again` in `tests/cli/mirror_upkeep/lost_sources.rs`.
