# On FUSE, a deleted file was published under a hidden name

Area: publishing. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

An owner deleted a file that had just been read, and shared. The new version had its bytes as `.fuse_hidden...`.

## Cause

`serve` keeps a file open for some seconds, so libfuse only renamed it. The scan took the new name.

## Fix

The scan passes over `.fuse_hidden` and `.nfs` with 16 or more hexadecimal digits. NFS itself was not tried.

## Test

`a_file_that_is_deleted_while_it_is_open_is_not_published_under_a_hidden_name` in `tests/cli/publishing/ordinary_work.rs`.
