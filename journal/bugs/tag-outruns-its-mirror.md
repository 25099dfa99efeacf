# A tag keeps no file that is replaced before a mirror has copied it

Area: mirrors. State: fixed.

## Found by

[A week of editing](../a-week-of-editing.md).

## How it showed

A version is tagged while the mirror is off. `tag` exits with 6, and says that the mirror will copy the version when it starts. A delivery then replaces one of its files. The mirror never completes the version, and neither `revert` nor `grant --version` can use it.

## Cause

The receiver keeps the bytes as `.countdown-replaced-...`, and `prune` spares all such files while a tagged version has no mirror. But no peer serves from those names, so the mirror is told that the file was replaced.

## Fix

A peer that finds a file replaced looks for it under the hidden names, beside its path and in the folders above. Name and size choose the candidates, and each block is verified as it is read. So a job that is pinned to an earlier version also goes on reading until a prune.

An index of kept files by hash would spare the listing. But the receiver does not hash a file that it replaces, and an owner may move the folder. Refusing deliveries until the mirror is back would let one tag stop a farm.

A file that the owner overwrites in the shared folder is gone, and nothing can keep it. That is why `tag` still exits with 6 until a mirror has the version.

## Test

`a_tag_keeps_the_files_that_deliveries_replace_before_its_mirror_is_back` in `tests/cli/history/tags.rs`.
