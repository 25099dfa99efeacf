# Sharing again does not mend a damaged record that has folders of two releases

Area: publishing. State: open.

## Found by

[An independent tester](../testing-frames-and-absence.md) of the proofs of absence.

## How it showed

The library's record of a version is damaged, so its readers exit with 7. In release 0.7, sharing the unchanged folder again came to the same hash, and mended it. Now that made a new version, and capabilities that pinned the damaged one went on failing. No file is lost.

## Cause

A folder of release 0.7 [has no name index](../proving-absence.md) until it changes. Only its parent's record says whether it is such a folder, and that record may be the damaged one.

## Fix

In part. If the folders below a damaged record do not come to the old hash with an index, `share` tries them all with none. That mends a version of release 0.7, and one in which only the damaged folder has changed since.

What is left: below the damaged record, some folders have an index and some have none. Trying each mixture takes too long. An intact earlier version could tell, unless it was pruned. Grant the new version again.

## Cost

A `share` that meets such a record may store its folders three times. It hashes no file again.

## Test

`an_unchanged_folder_makes_no_version_and_mends_the_records_of_its_release` in `tests/cli/upgraded_folders`. `so_it_does_if_only_some_of_its_subfolders_have_changed_since` is expected to fail.
