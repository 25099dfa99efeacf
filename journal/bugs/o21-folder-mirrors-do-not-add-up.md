# Mirrors of single folders did not add up to a grant

Area: access. State: fixed.

## Found by

Noted in this journal, and shown on the real programs by an independent tester.

## How it showed

Two mirrors held one reel each, which was the whole share, and the publisher was removed. `grant` of the share exited 6. Naming both reels worked.

## Cause

The ledger sees no names, so it cannot know that those paths are all there is.

## Fix

When that grant is refused, the command lists the mirrors' paths and counts their files. If that is the version's count, it grants those paths and says so.

## Test

`mirrors_of_single_folders_add_up_to_a_grant_of_the_share_only_if_they_have_every_file` in `tests/cli/mirror_upkeep/carrying_on.rs`.

## Limits

Counting files [gave wrong answers](whole-grant-covers-only-mirrored-paths.md), and the manifest now decides. `--follow` is still refused, since a later version may have other folders.
