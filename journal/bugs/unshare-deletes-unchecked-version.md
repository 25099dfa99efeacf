# `unshare` deleted a version that was published during its check

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

While `unshare` hashed the publisher's folder, a second owner published a card's footage with `--wait` and wiped the card. `unshare` exited 0, and no copy of the footage was left.

## Cause

The leave that the check gave named no version.

## Fix

The leave names the root that was checked. The device that deletes compares it with the ledger, and without a match keeps its last whole version. A prune's leave likewise holds only while its version is kept. The command also asks again after its check, so that it mostly refuses before the share has ended.

## Cost and limits

A version that comes between that last question and the request belongs to a share that has ended. The mirrors keep it, and `unshare` exits 6.

## Test

`the_check_of_an_unshare_does_not_cover_a_version_that_is_published_after_it` in `tests/cli/pruning/last_copies.rs`.
