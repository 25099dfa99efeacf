# A watch of the main folder ended when a job added a shot

Area: watching. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of the last mends, as a lead.

## How it showed

At its next change the watch exited 2, and said that the share had moved. It advised a plain `share` of the folder, which was refused too.

## Cause

Any work from another folder of the device was taken for a move of the project.

## Fix

A folder that is [overtaken](../bases.md#whose-base) has not been left. Its watch names what it lacks and waits, as it does for another owner's work, and goes on once that is copied in.

## Test

`job_folders::a_watch_of_the_main_folder_waits_for_a_jobs_shot` in `tests/cli`. `reverts::a_watch_of_the_old_folder_ends_rather_than_undo_the_new_one` has the other side.
