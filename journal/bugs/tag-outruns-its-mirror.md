# A tag keeps no file that is replaced before a mirror has copied it

Area: mirrors. State: open.

## Found by

[A week of editing](../a-week-of-editing.md).

## How it showed

A version is tagged while the mirror is off. `tag` exits with 6, and says that the mirror will copy the version when it starts. A delivery then replaces one of its files. The mirror never completes the version, and neither `revert` nor `grant --version` can use it.

## Cause

The receiver keeps the bytes as `.countdown-replaced-...`, and `prune` spares all such files while a tagged version has no mirror. But no peer serves from those names, so the mirror is told that the file was replaced.

## Earlier attempts

None was built. The receiver could serve a pinned version's files from the kept names, by their hashes. Until then, repeat `tag` until it exits with 0. After the loss, copy the kept file back by hand and delete the tag, so that `prune` frees the replaced files again.

## Test

`scripts/known-bugs/writes/tag-outruns-its-mirror.py` is expected to fail.
