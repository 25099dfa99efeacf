# `mirror list` forgets later work once its mirror publishes

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

An owner's server is also the mirror, and holds a frame that a job confirmed after the backup. After the restore, its usual `share` lacks the frame, exits 0 and says nothing. From then on `mirror list` names no later work, though the frame is still in that server's store.

docs/backups.md says that the mirror keeps such a copy aside, and that `mirror list` names the folder (O3). It does if another owner runs that `share`. In release 0.6 too: yes.

## Cause

`note_unlisted_work` asks only while the share is unconfirmed. `note_set_aside` names only folders that exist, and a publisher makes no attempt to copy, so it sets nothing aside until a prune or another owner's version.

## Fix

Once a restored share has been shared again, `mirror list` asks its publisher and each unfinished mirror for later work.

A first fix missed a share whose only mirror is its publisher, since `mirror list` with no name skipped such shares. It now reads the mirrors of every restored share, which costs two questions for each.

## Test

`a_former_publisher_keeps_the_later_work_that_it_mirrored` in `tests/cli/restore/later_work.rs`.
