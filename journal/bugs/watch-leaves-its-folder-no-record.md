# A watch leaves its folder with no record, and a later deletion is not published

Area: watching. State: fixed.

## Found by

An independent tester of the fixes to `share` and serving.

## How it showed

`rsync -a --delete` with nothing to copy removes a watched folder's record, and the watch makes no new one, even when it is stopped. If another folder publishes meanwhile, a file that is later deleted stays in the share, with exit 0. An edit makes `share` or a new watch exit with 2.

docs/publishing.md says that `share` rebuilds a removed record when the whole newest version is served from the folder, as it was at the watch's round. With no other publisher, the deletion is refused with exit 2.

In release 0.6 too: no. It came with 5cdd703d.

## Cause

`is_going` in `proposal/concluding.rs` held for a round with no change. The record then lived only in the watch's memory, until the next new work.

After `git clean -x`, which started no round, release 0.6 lost the record too.

## Fix

That change is undone, so a round with no change writes the record again. [`rm -rf` beside a watch](rm-fails-beside-watch.md) is open again.

## Test

`a_watch_writes_a_removed_record_again_though_no_file_has_changed` in `tests/cli/job_folders.rs`. It replaces the tester's script, which showed the bug in 3 of 3 runs, as did the real `rsync`.
