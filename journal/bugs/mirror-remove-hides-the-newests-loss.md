# `mirror remove` does not say that the newest version loses a file

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it shows

After a `revert`, only the mirror has the file that was put back. `mirror remove` names only earlier versions, so the owner deletes the store. `owners --remove` was as silent when it dismissed an earlier publisher that had the only copy of a shot.

## Cause

The note left out the newest version, which the publisher was assumed to have.

## Fix

Either command asks the peers that are left whether one can serve all of the newest version, and says so if none can. It still dismisses the mirror, as that ends access and deletes nothing.

## Test

`a_reverted_file_stays_once_its_mirror_has_gone` in `tests/cli/pruning/replaced_files.rs`, and `removing_an_owner_that_has_the_only_copy_of_a_file_says_so` in `tests/cli/pruning/confirmed_copies.rs`.
