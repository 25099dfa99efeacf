# One lost file keeps a mirror's tree at an earlier version (open)

## Found by

A trial of the product as a render farm would use it.

## How it showed

A job's folder was wiped before the mirror had its frame. Each later job's `share --path --wait` exited 6, and the mirror's `newest` tree never got their frames, though the mirror had stored and served them.

## Cause

A mirror reports, and shows in its tree, only whole versions.

## Fix

The waits [now ask for their own files](../mirrors-of-a-farm.md). The tree still waits until an owner publishes the lost file again or deletes it.
The gate of `prune` and the repair of the tree both rest on the tree being one whole version, so that half was left for a store that is keyed by hash.

## Test

`scripts/known-bugs/sharing/lost-frame-stops-the-tree.py`, an expected failure.
