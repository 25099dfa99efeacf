# The library's download deleted folders and passed dead links

Area: get. State: fixed.

## Found by

The list of known issues.

## How it showed

`Existing::Replace` deleted a folder with all in it, and `download` succeeded with a link to nothing.

## Cause

Only the command went through `KeptCopy`.

## Fix

Every download but a mirror's does. An `Inventory` now carries its scope.

## Test

`tests/cli/copies/whose.rs`: `the_library_keeps_the_users_folder_and_fails_at_a_dead_link`. It was not run against the old library.
