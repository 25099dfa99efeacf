# The first folder that was shared after an upgrade could undo another owner's fix

Area: publishing. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of the fixes to reading and publishing.

## How it showed

After an upgrade from 0.4, an old copy on a stick was shared before the real folder. It exited 0, and the newest version had the flaw again.

## Cause

The lists of 0.4 name no folder, so the first one got the device's [base](../bases.md).

## Fix

No folder gets a base for being the first. Each version or part in those lists is served from the folder that it was read from, and that folder gets its base. It must still have one of those files untouched, or be older than the version and have none that is older or missing,
so a copy that took its name gets none. A sole owner's base holds for any other folder, unless [the version came from several](job-before-upgrade-dropped.md).

The cost: where owners are several, a folder that was moved just before the upgrade must be shared once before its files are edited, or needs `--allow-revert`.
So must one whose last version was pruned under 0.4, as an independent tester of the operator's tools found. That release kept no other record of it, and went by the files' dates. A `prune` after the upgrade no longer costs the base.

## Test

In `tests/cli/reverts.rs`: `an_old_copy_is_a_stranger_though_it_is_the_first_to_be_shared_after_release_0_4`, `no_copy_gets_the_base_of_release_0_4_because_the_real_folder_is_gone`,
`the_paths_of_release_0_4_stay_with_their_folder_when_the_mirror_has_stored_them` and `a_sole_owner_goes_on_from_any_folder_after_release_0_4`.

Sixteen random histories of two owners were also played on release 0.4 itself, with whole shares, `--path` and watches. After the upgrade each refused the old copy, and neither owner's edit.

## Tried and dropped

The first fix found the folder only of a whole version, and believed any folder otherwise. An independent tester of the clients then showed that it also failed whenever another owner had published last.
The device is then a mirror, and moves its version into its store when `serve` starts. So `serve` now makes the bases before its mirror begins.

A whole version first went to the folder that had most of its files. But 0.4 also counted a job's `--path` as whole, so a large job took the main folder's base. Each folder now gets the version without the others' files:
`reverts::each_folder_of_release_0_4_keeps_the_files_that_were_read_from_it`.

A folder in which every file was touched, as by `chmod -R`, and one was also deleted, is refused once where owners are several. It looks just like an old copy that lacks another owner's new file and was moved into its place: release 0.4 kept the inode only in a digest with the time of change. `sharing/upgrade-refuses-touched-folder` shows it.

Judging an unknown folder's files by their dates was considered. An old copy that was edited would pass.
