# A rehearsal deletes the real group's staged files

Area: restore. State: open.

## Found by

An independent tester of the operator's tools, on release 0.8.

## How it shows

A rehearsal's `serve` deletes the real group's staged files, and makes it forget whose files are whose. The administrator's device receives deliveries. A render job has delivered a frame, and its next `put` is cut off. The administrator rehearses a restore in a copy of the home, as docs/backups.md says, and runs `serve` there. That opens the real receiver's log. The rehearsal's group knows no capability, so all pass for revoked. The job's staged files are deleted, and have to be paid for again. Back in the real group, the job's retake of its own frame is refused as a taken name.

## Cause

From reading release 0.8. `Area::in_folder` is named by share and device, and not by group. `is_revoked` in `crates/receiver/src/sweep.rs` takes a capability that the rehearsal does not know for revoked.

## Fix

None has been tried yet. The rule that a fix must keep:

> A rehearsal touches nothing of the real group.

## Test

`scripts/known-bugs/restores/rehearsal-deletes-real-deliveries.py` is expected to fail.
