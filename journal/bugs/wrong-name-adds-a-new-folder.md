# A large new folder is added to a share by a slip of `--name`

Area: publishing. State: fixed.

## Found by

What [the fix for another client's folder](advice-exposes-another-clients-folder.md) left.

## How it showed

A folder that was never shared, and has at least half as much as a share, is shared under that share's name. `share` exits with 0, and the share's readers get its files. Release 0.7 does the same.

## Cause

A second owner's first folder looks the same, and the manual lets it add files with no option.

## Fix

Any new folder that is shared whole is refused if it has none of the share's files, whatever its size. The refusal says to check `--name`, and to add the files with `--path`. A share with no files takes any folder, and so does `--delete-unseen`, which a build that remakes its directory gives. `--allow-shrink` still overrides it.

It costs one question where a second owner's first folder, or a main folder that follows a job's first shot, has no file of the share. Under release 0.7 those passed only while they had half as much as the share.

One file in common was enough at first, and an independent test leaked a bid past that with a `.countdownignore`, a `.gitkeep` and an excluded name. Hidden and excluded files no longer count, unless the share has no others. The folder also needs a tenth of the rest, as shows have a template's files in common, or else one file and `--allow-revert`. A folder that has as many is a copy with additions, for all that anyone can see.

## Test

`a_folder_of_another_share_is_not_added_by_a_slip_of_the_name_however_large_it_is` in `tests/cli/publishing/held_files.rs` now tries the folder before it was ever shared too. `what_all_shows_have_in_common_does_not_make_another_shows_folder_a_copy` has the common files.
