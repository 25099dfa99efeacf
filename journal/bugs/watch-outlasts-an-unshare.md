# A watch and a receiver outlasted an `unshare`

Area: pruning. State: fixed.

## Found by

A lead of an independent tester of the operator's tools.

## How it showed

A share is unshared, and another folder is shared under its name. The first folder's watch, which had nothing to publish in between, puts its next file into the new share. The first folder also goes on taking deliveries.

## Cause

A watch noticed only a share that was ended when it published. `unshare` left the receivers in the ledger.

## Fix

A watch remembers the version at which the share was last resumed, and exits 4 if that has changed. `unshare` ends the receivers. Entries of format 7 keep their results.

That number stays the same if a version that was itself resumed is shared again unchanged. The watch then goes on, in a share of the same files.

## Test

`a_watch_that_was_idle_through_an_unshare_stays_out_of_the_next_share` in `tests/cli/watching.rs`, and `writes_wait_for_the_first_share_and_an_unshare_ends_their_receiver` in `tests/cli/restore/sharing_again.rs`.
