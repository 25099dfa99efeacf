# A missing disk above the shared folder deletes its files

Area: publishing. State: fixed.

## Found by

An independent tester of publishing. No release had it.

## How it shows

While the disk was not mounted, a renderer made the folder's path again and wrote two frames. `share` deleted the four earlier frames, and they stayed deleted once the disk was back.

## Cause

Any new directory at the last folder's path counted as its rebuild.

## Fix

It counts as a rebuild only if more than half of the files have the same bytes. Otherwise it is a new folder, which deletes and replaces nothing. A directory with no new work keeps the base, and so is refused. The first attempt forgot that, and an existing test caught it. Recording the mounts above the folder would have mended only this case, and not [the next card](other-folder-at-same-path-replaces-work.md).

## Test

In `tests/cli`: `job_folders::a_folder_that_is_made_while_the_disk_above_it_is_away_deletes_nothing`.
