# A link in a folder's record had its target emptied

Area: publishing. State: fixed.

## Found by

[A trial of the rule of publishing](../trying-publishing.md), before its release.

## How it showed

With a link in place of `lock`, `share` emptied the file that it led to. A pipe hung it. A link in place of `.countdown` gave a job the main folder's record, and its files were deleted.

## Cause

The files of the record were opened by path, and the lock with `O_TRUNC`.

## Fix

They are opened from their folder's descriptor, with no link followed and no wait. Only new files are written.

## Test

`publishing::a_link_or_pipe_in_a_record_is_neither_written_to_nor_waited_for` and `a_link_to_another_folders_record_is_no_record` in `crates/content`.
