# A mirror that had published once swapped its copy for that working folder

Area: mirrors. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

A mirror published once from a scratch copy of its tree. After the first owner had published again and pruned, the mirror had no tree and no fetched file, while `share --wait` and `mirror verify` passed on the scratch folder. With that folder deleted, none of 6 plates was left.

## Cause

The library took any untouched copy that its newest version knew of, wherever that lay.

## Fix

A mirror counts only copies in its store and in adopted folders. It copies other files into the store, locally, and serves them in place meanwhile. See [a mirror's own store](../a-mirrors-own-store.md).

## Test

`a_mirror_that_has_published_once_still_keeps_a_copy_of_its_own` in `tests/cli/mirror_upkeep/own_stores.rs`.

## Cost

An owner that becomes a mirror, because another has published, now keeps a second copy in its home. `mirror adopt` of its folder, or `mirror remove`, avoids that.
