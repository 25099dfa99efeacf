# Another home's `get` leaves old bytes in a shared folder, which then publishes them

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A second owner shares its folder, and updates it with `get --delete` from a reader's home. A replaced file stays there as `NAME.kept-1`. The next `share` publishes it, so readers get the replaced bytes again.

docs/get.md: in a folder that publishes to the same share, a found file "counts as your own file in the way instead". In release 0.6 too: yes.

## Cause

`is_shared` in `download/kept.rs` also needs the home that runs `get` to have a library. The folder's own record, which says that it has been shared, is not enough.

## Fix

In a folder that has a record for the share, a kept file is named `.countdown-kept-N.NAME`, and `share` passes over such names. That holds whoever runs `get`, and also for `--adopt` and for a save during an update.

The cost is that the file is hidden there. `get` names it. To pass over every `*.kept-N` would have dropped users' own files from their shares.

## Test

`a_file_that_an_owners_copy_keeps_aside_is_not_published` in `tests/cli/fetched_copies.rs`, and for a plain reader `a_copy_of_release_0_4_is_updated_and_loses_nothing_until_it_is_adopted`.
