# Plain `get` left the hard links that release 0.6 had made

Area: get. State: fixed.

## Found by

A case in the known issues that had no test.

## How it showed

Three separate files of the share were one file in an old copy. `get` exited 0 and left them so, and saving one changed the others.

## Cause

Only an update [parted them](get-links-unrelated-files.md).

## Fix

That condition is gone.

## Test

`copies::whose::names_that_an_earlier_release_linked_are_parted_for_nothing` in `tests/cli`.
