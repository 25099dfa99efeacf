# `put --replace` of a plain copy of a fetched folder replaces every file

Area: writes. State: fixed.

## Found by

What [the fix for a fetched folder](put-replace-undoes-a-colleague.md) left. Release 0.7 has it too.

## How it showed

An artist copies her fetched folder with `cp -r`, edits one file there, and puts the copy with `--replace`. A colleague's later edit of another file is undone, with exit 0. The receiver keeps the replaced file until a prune.

## Cause

The copy has no record, and `--replace` of any other folder means "replace what is there".

## Why it first got no fix

Going back to old files on purpose is the same command on the same bytes, and is what the refusal in a fetched folder advises. The device could look for these hashes in the records of its other copies, but that would refuse this way back, and miss a copy on another device. A record inside the folder would travel with `cp -r`, but a holder's copy holds only the share's files, and `cp -r work/*` would still drop it.

## A second reading

Not agreed. `share` has the same twin, and [asks](../../docs/publishing.md#old-copies) before it puts back bytes that a later version replaced. A receiver has those hashes too. Going back on purpose would then need an option on `put`, `run` and Python's deliveries. It was not built.

## Fix

The receiver asks before a folder puts replaced bytes back over another's file, and `--allow-revert` answers. A single file and a writer's own files are not asked about. See [exact bases](../exact-bases.md).

## Test

`editing::bases::a_put_of_a_plain_copy_undoes_a_colleagues_edit_only_when_told`.
