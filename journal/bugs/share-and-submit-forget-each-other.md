# An owner's `share` does not know what its `submit` has sent

Area: writes. State: fixed.

## Found by

[A week of editing](../a-week-of-editing.md).

## How it showed

An owner submits an edit from its copy, edits the file again, and runs `share`. That exits with 2, as if the first edit were another's. The reverse also happens: a file that `share` has added is deleted, and `submit --delete` exits with 0 and leaves it in the share.

## Cause

`share` goes by the folder's `.countdown`, and `submit` by the record of `get` in the home. Neither writes the other's.

## Fix

Each now writes the other's record, if the folder has it, as a `get` that found those files would. What `share` has published counts as found and not as written, so no `get` deletes it.

One record for both was not built. The record of `get` has only the starts of hashes, and that of `share` has hashes of hashes, so neither can be made from the other, and both are stored by releases.

A kill between the two records leads to a question. `share` sees a conflict, as before. `submit` names a missing file that only `share` knows of, where it used to leave it out.

Each version that is shared from a fetched folder now reads that folder's record in the home. Other folders, and deliveries, do not.

## Test

`share_knows_what_its_folder_has_submitted`, `submit_knows_what_its_folder_has_shared` and `submit_leaves_out_no_deletion_of_what_a_killed_share_has_added` in `tests/cli/editing/owners.rs`.
