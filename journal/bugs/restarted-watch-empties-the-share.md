# A restarted watch publishes the loss that it had held back

Area: watching. State: fixed.

## Found by

An independent tester of the earlier leads. It is new in release 0.8.

## How it shows

A service runs `share --watch --delete`, and its folder is emptied by mistake. The watch holds that back. At the next restart it publishes an empty share, and a following copy deletes the last files.

Once, the running watch had already published the loss of one of two shots.

## Cause

`--delete` answered the question about losing half at a watch's first version, and so at each start.

Each lost path fell due 100 ms after its own event. So one `rm -r` could be cut into two versions, of which the first lost no more than half.

## Fix

A watch's `--delete` never answers that question. A plain `share --delete` still does.

Lost paths fall due together, 100 ms after the last, and at most 10 s after their own event. Saves and renames do not wait for them. The rest of 5 s that a watch of some paths has was not taken, as it would delay every withdrawal. An `rm` that stalls can still lose up to half before the watch asks.

## Test

`a_watch_that_starts_in_an_emptied_folder_needs_more_than_its_standing_delete` in `tests/cli/job_folders.rs`, and `losses_are_taken_together_and_hold_up_nothing_else` in `crates/publisher/src/watcher/hints.rs`.
