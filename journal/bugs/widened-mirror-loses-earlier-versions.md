# Widened mirror loses earlier versions

Area: mirrors. State: fixed.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

A mirror is narrowed and widened again. `verify` passes and `versions` counts it, but earlier versions cannot be granted whole.

## Cause

`fit_held` narrowed the mirror's claims, and nothing remembered the wider ones.

## Fix

The ledger keeps them until the next prune. They count again when the paths return and the mirror has looked. See [What counts as a copy](../what-counts-as-a-copy.md).

## Test

`a_mirror_that_is_narrowed_and_widened_again_has_its_earlier_versions` in `tests/cli/mirror_upkeep/lost_sources.rs`. `a_mirror_that_gets_its_paths_back_holds_what_it_held_and_no_more` in the ledger's `held.rs` has longer detours.
