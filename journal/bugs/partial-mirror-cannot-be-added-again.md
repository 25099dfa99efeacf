# Partial mirror cannot be added again

Area: mirrors. State: fixed.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

After a `remove` with no heir, `mirror add --path` of the mirror with the last copy exits 6. The receipt had advised that command.

## Cause

`mirror add --path` first lists the paths, and only an appointed peer can answer that.

## Fix

If nobody can list them, and none of the named peers is a mirror now, it appoints them as typed. It checks the paths once they have their copies. A serving mirror is never given unchecked paths, as a typo would narrow it.

## Test

`a_mirror_of_one_folder_that_has_the_last_copy_can_be_added_again` in `tests/cli/mirror_upkeep/lost_sources.rs`.
