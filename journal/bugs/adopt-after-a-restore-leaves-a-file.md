# After a restore, `get --delete --adopt` leaves a withdrawn file that release 0.6 fetched

Area: get. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

A copy has lost its record, and the group is restored. `get --delete --adopt` exits 0, and neither deletes nor names a file that has since been withdrawn. A copy that was only copied elsewhere is cleaned.

## Cause

`earlier_marks` asks the group which share each cached listing is of, and a restored group knows no earlier capability.

## Fix

`get` now notes each capability's share, origin and scope under `cache/labels`. `earlier_marks` uses that note where the group knows no such capability. This mends every copy that `get` has run on since the upgrade.

Listings that release 0.6 cached have no note, and nothing else says which share they are of. To use them all would delete a file that came from another share.

## Test

`a_copy_with_no_record_is_adopted_by_the_listings_of_its_own_share_from_before_a_restore` in `tests/cli/restore/identity.rs` has the mended part. `scripts/known-bugs/operator/adopt-after-a-restore-leaves-a-file.py` is expected to fail.
