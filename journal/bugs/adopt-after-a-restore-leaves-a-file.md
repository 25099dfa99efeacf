# After a restore, `get --delete --adopt` leaves a withdrawn file that release 0.6 fetched

Area: get. State: fixed.

## Found by

It was in the known issues, with no script.

## How it showed

A copy has lost its record, and the group is restored. `get --delete --adopt` exits 0, and neither deletes nor names a file that has since been withdrawn. A copy that was only copied elsewhere is cleaned.

## Cause

`earlier_marks` asks the group which share each cached listing is of, and a restored group knows no earlier capability.

## Fix

`get` now notes each capability's share, origin and scope under `cache/labels`. `earlier_marks` uses that note where the group knows no such capability. This mends every copy that `get` has run on since the upgrade.

Listings that release 0.6 cached have no note, and nothing else says which share they are of. To use them all would delete a file that came from another share.

So `--adopt` now renames a file that matches such a listing, by path and hash, to `NAME.kept-N`. It names the file, and exits with 2. In a folder into which release 0.6 had fetched two shares, that renamed all of the other share's files. So a file that another share's record has in this folder is left alone. Only if that record is lost too must its files be renamed back, or fetched again. A listing of a capability with paths is read only if the present one has the same paths, or where it covers a whole folder.

## Test

`a_copy_with_no_record_is_adopted_by_the_listings_of_its_own_share_from_before_a_restore`, `a_file_that_release_0_6_fetched_from_an_unknown_share_is_renamed_and_named` and `adopting_renames_no_file_that_release_0_6_recorded_for_another_share` in `tests/cli/restore/identity.rs`.
