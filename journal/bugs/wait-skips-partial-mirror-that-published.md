# `--wait` skipped a mirror of some paths that had published

Area: mirrors. State: fixed.

## Found by

It was noted as a limit of [what a wait confirms](../what-a-wait-confirms.md).

## How it showed

A mirror of one shot published a note. It was then off, and `share --wait` of that shot exited 0, as another mirror had the files.

## Cause

Publishing makes a device a mirror of all paths. Nobody asked for that, so the ledger forgot that anybody had asked for a part.

## Fix

The ledger remembers the part, and who asked for it. A wait needs the mirror for those paths, and no others. That ends with the appointment, or when the asker is no owner or is denied. A mirror with [no room for the rest](../unasked-copies.md) still fetches its part.

## Test

`a_wait_needs_a_mirror_that_has_published_for_just_the_paths_that_it_was_asked_for` in `tests/cli/mirror_upkeep/lost_sources.rs`.
