# A new folder at a copy's path deletes files that it never had

Area: writes. State: fixed.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

An artist deletes her copy, makes a new folder there for a file of her own, and fetches one plate into it. `submit` tells her to add `--delete`, which deletes the seven plates that this folder never had, with exit 0.

## Cause

A folder that is not empty starts with the record of the last folder at its path, and all of them share one index. For `get` that only means fewer changes. For `submit` each inherited mark is a claim that this folder had the file. So a backup that is moved into the copy's place also undoes, with exit 0, all that the copy had fetched since: it changed one file, brought back one and deleted one.

## Fix

A record that starts as another folder's marks each inherited path as in doubt, until a download or a delivery settles it. If the folder began with no fetched file, `submit` takes no such path for deleted. Otherwise it may be a backup, so all its files are in doubt too. `submit` exits with 2 and names each doubted path that differs or is missing.

A record that an earlier release has inherited has no such marks. A backup that is copied into the very same folder looks like edits, and is sent.

## Test

`editing::submitting::a_new_folder_at_a_copys_path_deletes_only_what_it_has_had` and `a_backup_in_a_copys_place_undoes_nothing_and_can_be_edited_after_an_update`.
