# rclone is refused a large file that has changed, unless it uses one stream

Area: gateway. State: open.

## Found by

An independent tester of [WebDAV for rclone](../webdav-for-rclone.md).

## How it showed

rclone has copied a movie of over 250 MiB, which is then replaced. Each later copy of it gets 428, under any link. rclone 1.60 has emptied its earlier copy by then, and 1.73 keeps it. Both fail. The test lowered that size with `--multi-thread-cutoff`.

In release 0.7 too: yes.

## Cause

rclone fetches such a file in ranges that name no content, and the device [has sent other bytes of that path](../../docs/gateway.md#resuming-and-seeking). A listing cannot name the content for it, as rclone keeps only the path of an address.

## Fix

None for rclone's default. A redirect to the hash would be made for each range alone, and could join two takes of one size.

The manual's command now has `--multi-thread-streams 0`, and rclone's 428 names that option. A portal had advised a new link, which is refused in the same way.

## Test

An expected failure: `scripts/known-bugs/assorted/rclone-cannot-split-a-changed-file.py`. The advice is followed in `rclone_is_told_how_to_copy_a_large_file_that_has_changed`, in `tests/cli/portal/rclone.rs`.
