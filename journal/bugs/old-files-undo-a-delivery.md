# Old files undo a delivery, from the receiver's folder or from a requeued job

Area: publishing. State: fixed.

## Found by

Two independent testers, of a studio's week and of the earlier leads.

## How it shows

Yesterday's shot is copied into the server's folder with `rsync -a`. `share` publishes the old bytes over a submitted edit or a retake, brings back deleted frames, and exits with 0.

A scheduler runs a job's first `put --replace` again, after the same capability's retake. The old take comes back.

## Cause

A folder may undo its own changes, and a delivery counted as the receiving device's own. Likewise `--replace` was asked about earlier bytes only over another's file.

## Fix

Both exceptions are gone. When `share` would bring back what its own device has replaced, it asks the group whether deliveries made that version. That costs one question for each such version, and nothing in a run that brings nothing back.

Marking delivered rows in the folder's record was weighed. The owner's next edit of the path would erase the mark, and deliveries of release 0.8 have none.

The group keeps the writers of about 200,000 deliveries. An older one still counts as the folder's own. A plain `put` may still go back to its writer's earlier bytes, as a retry must, and so may a `put --replace` of a single file.

## Test

`old_frames_undo_no_retake_from_the_receivers_folder_or_from_their_writers` in `tests/cli/writes/unshared.rs`.
