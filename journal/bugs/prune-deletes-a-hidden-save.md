# A save lands under a hidden name, and a prune deletes it

Area: pruning. State: fixed.

## Found by

An independent tester of the known issues.

## How it shows

The owner's program has a file open for writing when a delivery replaces it. The program then writes, syncs and closes with no error. Its bytes are in `.countdown-replaced-...`, which the next `prune` deleted with no word.

## Cause

`prune` took every hidden name for published bytes.

## Fix

A hidden name has a digest of the size and time that the delivery saw. `prune` keeps and names a file that no longer fits its digest, unless its hash is in some recorded version. It also leaves a file that is open for writing. Files that release 0.8 hid have no digest, so each needs such a version. See [Deleting needs proof](../deleting-needs-proof.md).

The save still lands under the hidden name. No delivery can prevent that, as a program may open the file in the instant before the rename.

## Test

`a_save_that_lands_under_a_hidden_name_stays_and_is_named` in `tests/cli/pruning/replaced_files.rs`.
