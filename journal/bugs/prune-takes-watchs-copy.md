# `prune` took the copy that a watch had kept of a granted file

Area: pruning. State: fixed.

## Found by

[A trial of mirrors](../trying-mirrors.md).

## How it showed

A watch published a file, its version was granted, and the file was overwritten. The holder read it from the watch's recent copies until a `prune`, and then got exit 7.

## Cause

Every deletion emptied that folder, whatever the remaining versions had.

## Fix

The pass that marks what the remaining versions use also marks those copies. The watch's own limit of 64 still drops them.

## Test

`a_prune_leaves_the_overwritten_file_that_a_watch_kept_while_its_version_is_granted`.
