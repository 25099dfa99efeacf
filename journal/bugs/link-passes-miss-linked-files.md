# Link passes miss linked files

Area: counts. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

47 frames are symbolic links to one. The guide's three passes run out after 8 frames.

## Cause

`src/commands/issue.rs` `reads_for` prices a link as `get` pays.

## Fix

A link's pass counts each symbolic link as a copy of what it leads to. See [What a pass pays for](../what-a-pass-pays-for.md).

## Test

`test_a_links_pass_pays_for_the_guides_wget_and_the_checksums_and_not_for_two` in `python/tests/test_passes.py`.
