# `get --watch` put an old take over a confirmed delivery

Area: writes. State: fixed.

## Found by

An independent tester of writes.

## How it showed

With `--replace`, the only copy of a confirmed retake was overwritten. Without it, a watch that lagged renamed the retake to `f.kept-1`.

## Cause

`get` asked only at its start whether the folder was served.

## Fix

Each rename over a file, and each deletion, happens in the folder's turn. It is left out if the folder's record has that path from a later version. Nor does `get` record an older state over that row. See [a folder's turn](../a-folders-turn.md).

## Test

`writes::turns::a_get_displaces_nothing_that_the_folder_has_published_since_its_version` in `tests/cli`.
