# After an update that was cut off, `submit` brought back a deleted file

Area: writes. State: fixed.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

An artist's `get --delete` used up its count after 19 of 40 changed frames. A colleague then deleted one of the 19. She had changed nothing, but her `submit` said "19 added", with exit 0, and the frame was back.

## Cause

A download that fails leaves both the old and the new mark at each file that it replaced. `submit` took a file with two marks for an edit, and expected its name to be free.

## Fix

Such a file is no change if it is the very one that a download wrote. Any other expects its own bytes in the share, so it can neither replace a file nor take a free name. The cause itself [remains](cut-off-get-hides-a-deletion.md).

## Test

`editing::submitting::what_a_cut_off_update_wrote_is_no_change_and_brings_back_no_deleted_file`.
