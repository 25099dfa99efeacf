# A prune ended a dismissed mirror's versions, which its dry run did not list

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A mirror with 20 versions was dismissed, and `mirror remove` said that `mirror add` would serve them again. `prune --keep 16 --dry-run` listed only version 4. After the prune and `mirror add`, versions 1 to 3 could not be granted either, though their bytes were still there.

## Cause

The prune dropped the ledger's record of every peer's old versions. The list of kept versions, and so the dry run and the check for a last copy, covers only appointed peers.

## Fix

A prune leaves the record of a dismissed mirror alone, as it does the files. Listing those versions in the dry run was the other way. But the prune frees none of their disk, and they may be a last copy that no check has seen.

## Test

`a_prune_leaves_the_versions_of_a_dismissed_mirror_until_that_is_appointed_again` in `crates/ledger/tests/ledger/held.rs`.
