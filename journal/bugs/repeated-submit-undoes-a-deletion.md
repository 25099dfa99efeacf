# The repeat of a killed `submit` brings back a deleted file

Area: writes. State: fixed.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

A `submit` of a new file is killed just after its commit. A colleague fetches the file and deletes it. The repeat brings it back, with exit 0.

## Cause

`on_sending` marks only the paths that the record knows. It keeps nothing of a new name, so the repeat expects only that the name is free. Nor does it keep a deletion: if the artist takes back a rename after such a kill, `submit` says "nothing has changed" while the share has the new name. And if she edits on, she is refused for a conflict with herself.

## Fix

Each commit has a name, which the copy stores first. The next `submit` or `get` asks the group about it. See [exact bases](../exact-bases.md).

## Test

`editing::bases::a_submit_that_never_heard_of_its_commit_is_recognised_whatever_follows`.
