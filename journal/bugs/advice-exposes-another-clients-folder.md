# A refusal's advice exposes another client's folder

Area: publishing. State: fixed.

## Found by

A tester who used release 0.7 as a studio would, from the manual alone.

## How it showed

One client's folder was shared under another's name. The refusal said that it had under half of the files, and advised `--allow-shrink`. That published it to the other client's readers at once. A larger folder was not refused at all.

## Cause

The guard against an empty mount point has the same words for a folder that has shrunk, and for one that the share has never seen.

## Fix

A new folder that is shared whole gets a refusal of its own, which says to check `--name`, and who would see the files. To add them, the owner names them with `--path`. It also applies at any size, if the folder has another share's record and none of this share's paths. `--allow-shrink` still overrides it, for programs that give it.

A folder that was never shared at all, and has at least half as much as the share, [is still added](wrong-name-adds-a-new-folder.md). So is a second owner's first folder, which looks the same.

## Test

`the_advice_for_a_folder_under_the_wrong_name_does_not_expose_it` and `a_folder_of_another_share_is_not_added_by_a_slip_of_the_name_however_large_it_is`, in `tests/cli/publishing/`.
