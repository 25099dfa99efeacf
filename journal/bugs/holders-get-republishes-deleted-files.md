# A holder's `get` of an earlier version brought deleted files back into the share

Area: publishing. State: fixed.

## Found by

What [the fix for an owner's `get`](fetch-of-an-earlier-version-undoes-work.md) left. No release has it.

## How it showed

A device that owns nothing fetched a whole pinned version into an owner's main folder. The next `share` published the files that the folder had deleted.

## Cause

The question was asked only if the version was known to be an earlier one, and a holder is not told.

## Fix

It is now asked unless the version is known to be the newest. A following capability always knows.

The cost is a needless question if a holder's pinned version is the newest, and has a file at a name that this folder deleted. The refusal names `--follow` and `--path`. Telling holders whether their version is the newest would spare that, but would show them when a share changes.

## Test

`a_whole_earlier_version_brings_back_no_deleted_file_unless_that_is_named` in `tests/cli/publishing/putting_back.rs` now plays both devices, and both sides of the guard.
