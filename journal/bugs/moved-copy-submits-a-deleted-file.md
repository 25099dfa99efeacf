# A moved copy submits a file that a colleague has deleted

Area: writes. State: fixed.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

An artist renames her copy, and a colleague deletes a file. Her `get --delete` leaves that file without a word, and her next `submit` brings it back, with exit 0.

## Cause

`submit` finds a moved copy's record by the folder's identity, but `get` begins an empty one under the new path. That one then wins. A file that the share no longer has is in neither its marks nor its index, so it counts as new. Each file that the share has changed counts as new too, and stops both commands.

## Fix

The new record marks each path that the folder had at its earlier places as [in doubt](new-folder-submits-anothers-deletions.md), until a download or a delivery settles it. `submit` exits with 2 and names such a file. `get --delete` still leaves it, since to carry the record over would change what `get` may delete. A duplicate that `cp` has made is another folder, so its leftover files still count as new.

## Test

`editing::submitting::a_moved_copy_brings_back_a_deleted_file_only_by_a_put`.
