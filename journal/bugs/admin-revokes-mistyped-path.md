# `revoke --share --path` gave the wrong exit code, both ways

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

An administrator that was no owner typed `sh10` for `sh010`, and got exit 0 while the vendor read on. An owner revoked a shot that it had just deleted, and got exit 3. With 2,000 paths and one typo the check took 50 s and wrote 4,000 audit rows.

## Cause

The only evidence was a listing, which an administrator cannot get, and no evidence counted as success. Only versions that a mirror held were listed. Each path got a listing capability of its own.

## Fix

A path is right if a grant names it or a part of it, which the ledger knows. The rest are looked for in the latest versions that can be listed, each once. If a path can be checked neither way, and other grants are still live, `revoke` does its work and fails. `access` changes nothing, so it still only says so.

## Test

`an_administrator_that_cannot_list_the_share_is_told_of_a_doubtful_path`, `a_path_that_was_just_deleted_is_no_typo` and `many_paths_are_checked_in_one_listing_of_each_version` in `tests/cli/receipts/endings.rs`.

## Cost

Such an administrator also gets exit 3 for a right path that only wider grants covered. The message says that the revocation stands. An owner can check the path.
