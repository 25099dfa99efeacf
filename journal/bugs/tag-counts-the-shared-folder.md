# `tag` counts the shared folder while its publisher is off

Area: mirrors. State: open.

## Found by

An independent tester of the fixes to editing, pruning and mirrors, after release 0.8.

## How it shows

The only mirror has adopted the shared folder itself. A second owner tags while the publisher's `serve` is stopped. `tag` exits 0 with no second copy, and the next save destroys the tagged file.

## Cause

From reading. `lacking` (`crates/mirror/src/wait/version.rs`) takes `Adoption::Uncompared` for `Apart`. It is what [an earlier fix](tag-trusts-a-count.md) left.

## Fix

None has been tried yet. The rule that a fix must keep:

> A copy that could not be compared is unknown, and never a second copy.

## Test

`scripts/known-bugs/mirrors/tag-counts-the-shared-folder.py` is expected to fail.
