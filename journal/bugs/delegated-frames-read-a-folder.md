# A delegation of frames reads inside a folder that is named like a frame

Area: access. State: fixed.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

A holder delegates `plate.####.exr` with `--passes`, which lists the frames. The child can read `plate.0002.exr/secret`.

C8: a pattern covers exactly its frames. [The same leak](frame-grant-reads-a-folder.md) was mended for `grant` and `link`. It also showed once for a `grant` whose frames were all symbolic links. In release 0.6 too: yes.

## Cause

Only `check_grant` calls `without_stray_folders`, whose `has_file` counts no links.

## Fix

[A frame is a file](../a-frame-is-a-file.md). The ledger issues a sequence as files unless it ends in a slash, and peers deny a folder that has a frame's name.

Having `delegate --reads` list every sequence was built earlier and taken back, as it broke three ordinary delegations of frames:

| Case | With a listing |
|---|---|
| All 100 reads of the parent | Exit 5, as the listing spent one |
| Frames that a following parent has yet to get | Exit 3 |
| No peer is serving | Exit 6 |

## Cost

`delegate --reads` lists a sequence whose name has no extension, so the first and the last case apply to that. Numbered folders with an extension need the slash.

## Test

`no_delegation_of_frames_reads_inside_a_folder_among_them` and `numbered_folders_are_delegated_with_a_slash_or_with_no_extension` in `tests/cli/frames.rs`.
