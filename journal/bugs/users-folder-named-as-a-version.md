# A user's folder that is named as a version is taken for the mirror's (open)

## Found by

An independent tester of the fixes to stores.

## How it showed

`HOME/mirrors` led to a user's folder with the share's name, which had a folder named with 64 hex digits. That folder and the user's `newest` were deleted, with links left in a folder that was set aside. A file `draft-2` was deleted with none.

## Cause

Such a name is the only [sign of a store](unshare-deletes-folder-behind-link.md) that release 0.4 leaves.

## Fix

In part. That release's drafts are now deleted only in the home itself. The rest is open: no time. The mirror could ask its library whether it knows such a version, but would then refuse a true store beside a home from a backup.

## Cost and limits

Behind a link, a draft that a killed release 0.4 has left stays.

## Test

`a_draft_of_release_0_4_is_deleted_only_where_it_cannot_be_the_users` in `tests/cli/mirror_upkeep/own_stores.rs`. `scripts/known-bugs/sharing/users-folder-named-as-a-version.py` is the expected failure.
