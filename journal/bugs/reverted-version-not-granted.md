# After a revert, a listed version could not be granted by its number

Area: access. State: fixed.

## Found by

An independent tester of the fixes to stores.

## How it showed

Version 4 had the files of version 1, and the mirror had skipped it. `versions` listed 4 with a mirror, but `grant --version 4` exited 3. By reading, a `prune` that kept 4 and not 1 left it with no mirror at all.

## Cause

A mirror's claim bears the number under which it was made, and both went by that number.

## Fix

`--version` looks a number up among the kept versions too. `prune` keeps a claim whose files are those of a version that it keeps.

## Test

`a_version_that_repeats_an_earlier_one_is_granted_and_kept_by_its_own_number` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
