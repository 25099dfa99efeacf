# `mirror list` forgets later work once its mirror publishes

Area: restore. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

An owner's server is also the mirror, and holds a frame that a job confirmed after the backup. After the restore, its usual `share` lacks the frame, exits 0 and says nothing. From then on `mirror list` names no later work, though the frame is still in that server's store.

docs/backups.md says that the mirror keeps such a copy aside, and that `mirror list` names the folder (O3). It does if another owner runs that `share`. In release 0.6 too: yes.

## Cause

`note_unlisted_work` asks only while the share is unconfirmed. `note_set_aside` names only folders that exist, and a publisher makes no attempt to copy, so it sets nothing aside until a prune or another owner's version.

## Fix

None has been tried.

## Test

`scripts/known-bugs/operator/publishers-later-work-is-not-listed.py` is expected to fail.
