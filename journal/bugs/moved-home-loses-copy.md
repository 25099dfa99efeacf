# A mirror's home could not be moved, and `prune` then emptied it

Area: mirrors. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

A stopped mirror's home was copied to a larger disk and served from there. `prune` deleted the new home's files, and `mirror verify` passed on the old disk's. With that disk gone, none of 6 plates was left.

## Cause

The library recorded the whole path of each fetched file, and the sweep deleted whatever those paths did not name.

## Fix

Fetched files are recorded relative to the store. A whole path from an earlier release is read as the folder of the same name in today's store. The copy has new inodes, so it is hashed once, and nothing is fetched.

## Test

`a_mirror_whose_home_was_copied_uses_the_new_one_and_fetches_nothing` in `tests/cli/mirror_upkeep/own_stores.rs`.

## Tried and dropped

The test first pruned right after the start, and was refused: the publisher was gone, and the mirror had yet to hash its moved files. That answer is true, so the test now waits for the mirror.
