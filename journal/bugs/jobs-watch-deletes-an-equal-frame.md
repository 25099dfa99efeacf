# A job's watch deletes a frame that is equal to another

Area: publishing. State: fixed.

## Found by

Reading the code for [another bug](deleted-copies-stay-with-exit-0.md). Release 0.6 has it too.

## How it showed

A watched scratch folder has two black frames, and is emptied slowly. The watch deleted the first of them from the share, and kept the other frames. The manual says that a job's watch deletes no mirrored file.

## Cause

`put_off` took a lost file for a renamed one if any file in the scan had its bytes.

## Fix

Bytes count as renamed only if as many names have just got them as have lost them.

## Cost

A job's watch no longer deletes a file whose copy it has published before, as after `cp a b`, a pause, and `rm a`. It names the file, like any deletion. Another watch with `--path` holds that deletion back for up to 5 s.

## Test

`a_jobs_watch_takes_no_lost_frame_for_a_rename_of_an_equal_one` in `tests/cli/job_folders.rs`. It failed without the fix.
