# A replaced file could be read by users whom its folder shut out

Area: writes. State: fixed.

## Found by

An independent tester who ran a studio with several Unix users.

## How it showed

A vendor corrected a bid in a folder with mode 700. An artist read the first bid in `.countdown`.

## Cause

Replaced and staged files are kept at the top of the disk, whatever folder they belong to.

## Fix

If a folder on a file's way is more private than the top, the file is staged and kept in a folder that only the receiver's user can enter. Closing the whole area would have broken every artist's backup of the show.

## Test

`writes::users::the_files_of_a_private_folder_stay_private_while_they_are_staged_or_kept` in `tests/cli`.
