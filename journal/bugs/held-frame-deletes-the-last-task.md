# One equal frame deletes the last task's frames

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries. It came with [the rule by harm](../emptied-by-harm.md), and no release has it.

## How it showed

A scratch folder kept its scene file, and one frame of the next task had the bytes of one of the last, as black frames do. `share --path` deleted all the last task's mirrored frames, and exited with 0.

## Cause

`is_next_task` took a type for kept if the bytes of one such file were anywhere in the folder.

## Fix

Only a file that has kept its name and bytes keeps its type. A file is lost if fewer names have its bytes than before, so a rename is neither kept nor lost.

## Test

`the_last_tasks_frames_stay_beside_an_equal_frame_or_a_texture_and_if_they_were_fetched` in `tests/cli/job_folders.rs`.
