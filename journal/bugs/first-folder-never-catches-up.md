# `get --delete --replace` leaves a withdrawn file in the folder that published it

Area: get. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Another owner withdraws a file, and `share` says that the folder which first published it is behind. `get --delete --replace` there exits 0, names nothing and leaves the file. The folder stays behind, and after a restore or an `unshare` its `share` exits 2 and advises the same fetch.

docs/get.md says that `get --delete` brings such a folder to the newest version, "with `--replace` if `get` did not write its files", and that it names what it leaves. docs/publishing.md relies on that to clean an old copy. `--adopt` is refused in that folder. In release 0.6 too: it refused the `get` with exit 2.

## Cause

`get` looks for deletions only among the names in its own record and its cached listings. It does not use the folder's `.countdown` record, which shows that the file is the share's and is untouched. If this home has listed the file before, a note names it and advises `--adopt`.

## Fix

`get --delete` also reads the record of a folder that publishes. It names the recorded files that the version lacks, lists them under `left`, and says to move them away. The folder has then caught up.

Deleting them was weighed and dropped. `get` deletes only what it wrote, and a file also leaves a version by another owner's exclude, an `unshare` or a restore. The folder may then have the only original.

## Test

`a_fetch_names_the_withdrawn_file_that_keeps_its_first_folder_from_sharing` in `tests/cli/restore/sharing_again.rs`.

`a_copy_of_release_0_4_is_updated_and_loses_nothing_until_it_is_adopted` copies a shared folder with its record. Its exact list of `left` names gained the two files that had stayed unnamed.
