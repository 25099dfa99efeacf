# The advice for one conflict discarded other edits, and took back renames

Area: get. State: fixed.

## Found by

An independent tester who worked a studio's week from the manual.

## How it shows

`get --delete` names one file that is in the way, and offers `--replace`. That overwrites two other unsent edits too, and names neither. Likewise `submit` advises a whole `get --delete` for one conflict. That brings back a renamed file's old name and a deleted frame, and the share ends with both names.

## Cause

Each error named one path and advised a command for all paths. `get` said nothing of what it undid.

## Fix

The advice has `--path`, quoted for a shell. For a path that the share has deleted, `get --path` would exit with 3, so the advice is a `submit --delete` of that path, which is a repeat. Whatever its options, `get` names the changes that it overwrites and the files that it brings back. To know them, `--replace` now hashes each file that it overwrites, as an update without it always did.

## Test

`editing::advice`, which runs the words of each error.
