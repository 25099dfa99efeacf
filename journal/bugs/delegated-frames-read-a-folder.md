# A delegation of frames reads inside a folder that is named like a frame

Area: access. State: open.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

A holder delegates `plate.####.exr` with `--passes`, which lists the frames. The child can read `plate.0002.exr/secret`.

C8: a pattern covers exactly its frames. [The same leak](frame-grant-reads-a-folder.md) was mended for `grant` and `link`. It also showed once for a `grant` whose frames were all symbolic links. In release 0.6 too: yes.

## Cause

Only `check_grant` calls `without_stray_folders`, whose `has_file` counts no links.

## Fix

None has been tried.

## Test

`scripts/known-bugs/clients/delegated-frames-read-a-folder.py` is expected to fail.
