# `prune` exited 0 when a mirror held files back

Area: pruning. State: fixed.

## Found by

A developer, while building the gate for deletions.

## How it showed

A mirror was narrowed, and the publisher's folder was away. `prune` said that it had freed the mirror, which had kept all the files of its other paths.

## Cause

Only the mirror's log said so. It reported its copy complete, which ended the request.

## Fix

It reports that it is not pruned, and why. The command exits 6, and the mirror frees the files once the publisher confirms them. The same goes for the device that runs the command. Files that an older kept version needs are not counted, as they are meant to stay.

## Cost and limits

Until then the mirror tries again once a minute, which hashes those files. Two tests that had expected exit 0 here now expect 6.

## Test

`prune_frees_a_narrowed_mirror_only_of_files_that_are_somewhere_else` in `tests/cli/pruning/last_copies.rs`.
