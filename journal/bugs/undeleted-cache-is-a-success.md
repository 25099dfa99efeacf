# A failed deletion of the cache was reported as done

Area: on-demand. State: fixed.

## Found by

An independent tester of serving.

## How it showed

The cache's disk was read-only at `mirror remove`. The command said nothing, and over 3 MB stayed after the disk was writable again.

## Cause

A failure to delete a file was logged, and the file forgotten.

## Fix

A deletion ends by listing the folder, deleting each file that is not in use, and syncing. If that fails the command says so, and the mirror tries again every 2 s. The tester also saw a full disk gain an empty file each second; such a file is now deleted at once.

## Test

`a_cache_that_cannot_be_deleted_is_named_and_goes_later` in `tests/cli/full_disk.rs`.
