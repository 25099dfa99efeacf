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

In part. A delegation in passes lists its frames anyway, and leaves the folders out, as `grant` does. A link that leads to a file now counts as a frame, so a sequence of links loses its folders, and one of shots with a linked shot keeps them.

`delegate --reads` lists nothing, and stays open. Having it list was built and taken back, as it broke three ordinary delegations of frames:

| Case | With a listing |
|---|---|
| All 100 reads of the parent | Exit 5, as the listing spent one |
| Frames that a following parent has yet to get | Exit 3 |
| No peer is serving | Exit 6 |

Passing over a failed listing would leave the first, and make the leak depend on luck. Peers cannot hold the line either: a holder can delegate the frame to itself as a plain path, and the ledger sees no names.

## Test

`a_delegation_in_passes_leaves_out_a_folder_among_its_frames` and `a_link_to_a_file_counts_as_a_frame_but_a_link_to_a_shot_leaves_the_other_shots_in` in `tests/cli/frames.rs`. `scripts/known-bugs/clients/delegated-frames-read-a-folder.py` uses `--reads`, and is expected to fail.
