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

In part. A delegation in passes lists its frames anyway, and now leaves the folders out, as `grant` does. Two cases stay open:

- `delegate --reads` lists nothing. A listing would spend the parent's units, and would fail while no peer runs.
- A sequence of links and folders keeps its folders. Counting links as files would drop every shot from `sh###@10-30` if one shot is a link.

Neither change was built.

## Test

`a_delegation_in_passes_leaves_out_a_folder_among_its_frames` in `tests/cli/frames.rs`. `scripts/known-bugs/clients/delegated-frames-read-a-folder.py` now uses `--reads`, and is expected to fail.
