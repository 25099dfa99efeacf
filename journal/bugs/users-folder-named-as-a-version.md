# A user's folder that was named as a version was taken for the mirror's

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to stores.

## How it showed

`HOME/mirrors` led to a user's folder with the share's name, which had a folder named with 64 hex digits. That folder and the user's `newest` were deleted, with links left in a folder that was set aside. A file `draft-2` was deleted with none.

## Cause

Such a name is the only [sign of a store](unshare-deletes-folder-behind-link.md) that release 0.4 leaves, and it was believed.

## Fix

A mirror [marks each folder that it makes](../whose-folder-it-is.md). Behind a link or on a mount, one with no mark counts only if the library has that version or serves a file from it. The old release's drafts are deleted only in the home itself.

## Tried and dropped

With the marks alone, the user's folder still passed for work from after a restore, and the mirror's first version was set aside for good. A folder with no tree and no file of the mirror's is now taken to have no such work.

The first fix also never read an unmarked folder. A tester showed that a home from a backup then lost a granted version whose file lay in its old store. The mirror now copies what it lacks from such folders, and links to nothing there.

## Cost and limits

One empty file for each version's folder. Behind a link, a draft of release 0.4 stays, and so does a folder that it made and the library no longer knows. The log names such a folder at each deletion. While one is there, each look at the store reads the library's records.
A user's folder that has the very hash of one of the share's versions for its name still counts as the mirror's.

## Test

`a_users_folder_that_is_named_as_a_version_stays`, and for the other side `a_store_of_release_0_4_behind_a_link_is_used_and_freed`, `a_mirror_copies_what_it_lacks_from_a_folder_that_may_not_be_its_own` and `such_a_store_is_freed_though_its_disk_takes_no_mark`, in `tests/cli/mirror_upkeep/own_stores.rs`.
