# One lost file keeps a mirror's tree at an earlier version

Area: mirrors. State: fixed.

## Found by

A trial of the product as a render farm would use it.

## How it showed

A job's folder was wiped before the mirror had its frame. Each later job's `share --path --wait` exited 6, and the mirror's `newest` tree never got their frames, though the mirror had stored and served them.

## Cause

A mirror reports, and shows in its tree, only whole versions.

## Fix

The waits [now ask for their own files](../mirrors-of-a-farm.md). With [the store by hash](../a-store-by-hash.md), the tree takes the files that the mirror has of a version whose others no peer can give.
It deletes nothing until a version is whole again, and `prune` goes by a stored note of the last completed version.

## Test

`the_tree_takes_later_frames_though_one_is_lost` in `tests/cli/mirror_upkeep/farms.rs`, and `crates/mirror/src/stories/trees.rs`.
